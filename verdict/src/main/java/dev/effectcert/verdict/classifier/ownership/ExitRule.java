package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/** The executor's process ended. */
final class ExitRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        Ownership owner = handover.owner();
        if (owner.executor().equals(handover.successor())) {
            return Stream.empty();
        }
        return owner.streamDisturbances(Kind.EXIT).map(exit -> {
            Loss loss = Loss.createSingleUse(Loss.Type.EXIT, findEarliestExitNs(handover, exit), exit);
            // Another host may take over at once, but the manifest says that it waits for the lease.
            return handover.isOnSameHost() || mayBeClaimedAtOnce(handover, loss.timeNs())
                    ? loss
                    : loss.withNextClaim(LeaseExpiryRule.findEarliestTakeoverNs(handover));
        });
    }

    /** Services that crashed with the executor grant no claim, so their crash is no loss of its successor. */
    private static boolean mayBeClaimedAtOnce(Handover handover, long exitNs) {
        TimeRange detection = new TimeRange(exitNs, exitNs + handover.timeouts().stallNs());
        return handover.certainty() == Certainty.POSSIBLE
                && handover.owner()
                        .streamDisturbances(Kind.SERVICE_OUTAGE)
                        .noneMatch(outage -> outage.period().overlapsRange(detection));
    }

    /** An exit is detected late, but it cannot precede what the process sent. */
    private static long findEarliestExitNs(Handover handover, Disturbance exit) {
        return handover.owner().attemptTimesNs().stream()
                .filter(timeNs -> timeNs <= handover.owner().exitNs())
                .filter(timeNs ->
                        timeNs <= exit.period().minNs() + handover.timeouts().stallNs())
                .reduce(Math.max(exit.period().minNs(), handover.claimNs()), Math::max);
    }
}
