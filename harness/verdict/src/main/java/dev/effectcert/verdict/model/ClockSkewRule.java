package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.stream.Stream;

/** A host's wall clock was skewed beyond the lease, and the manifest has no {@code clockSkewTolerance}. */
final class ClockSkewRule {
    private static final Loss.Type TYPE = Loss.Type.createRecurring(Rule.CLOCK_SKEW);

    private ClockSkewRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        return handover.owner()
                .streamFacts(Kind.CLOCK_SKEW)
                .filter(skew -> handover.timeouts().hasTakeover() && handover.claimNs() <= skew.getEndNs())
                .map(skew -> handover.createLoss(TYPE, skew.getStartNs(), skew));
    }
}
