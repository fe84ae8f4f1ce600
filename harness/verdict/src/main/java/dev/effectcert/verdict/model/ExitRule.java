package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.stream.Stream;

/** The executor's process ended. */
final class ExitRule {
    private static final Loss.Type TYPE = Loss.Type.createSingleUse(Rule.HOST_EXIT);

    private ExitRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        if (handover.isRerunByOwner()) {
            return Stream.empty();
        }
        Sender successor = handover.successor();
        // Another host may begin at once. Until it does, it is taken to wait for the lease, and so has nothing to lose.
        boolean waitsForLease = handover.needsProof()
                && successor != null
                && successor.host() != handover.owner().executor().host();
        return handover.owner()
                .streamFacts(Kind.EXIT)
                .map(exit -> handover.createLoss(TYPE, findEarliestExitNs(handover, exit), exit))
                .map(loss -> waitsForLease
                        ? loss.withNextClaim(
                                handover.claimNs() + handover.model().getReservationNs())
                        : loss);
    }

    /** An exit is detected late, but it cannot precede what the process sent. */
    private static long findEarliestExitNs(Handover handover, Fact exit) {
        long latestExitNs = Math.min(
                handover.owner().deadlines().exitNs(),
                exit.getStartNs() + handover.timeouts().stallNs());
        return handover.owner().activity().attemptTimesNs().stream()
                .filter(timeNs -> timeNs <= latestExitNs)
                .reduce(exit.getStartNs(), Math::max);
    }
}
