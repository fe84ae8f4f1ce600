package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.stream.Stream;

/** The store refused a request after the executor's effect, or aborted a transaction that was open when the step began. */
final class StoreErrorRule {
    private static final Loss.Type TYPE =
            Loss.Type.createSingleUse(Rule.STORE_ERROR).toAvoidable();

    /** One record can stand for several errors that name no workflow. */
    private static final Loss.Type DOUBT_TYPE =
            Loss.Type.createRecurring(Rule.STORE_ERROR).toAvoidable();

    private StoreErrorRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        return handover.owner()
                .streamFacts(Kind.STORE_ERROR, Kind.UNATTRIBUTED_ERROR)
                .filter(error -> handover.claimNs() <= error.getEndNs())
                .map(error ->
                        handover.createLoss(error.kind().isNoise() ? DOUBT_TYPE : TYPE, error.getStartNs(), error));
    }
}
