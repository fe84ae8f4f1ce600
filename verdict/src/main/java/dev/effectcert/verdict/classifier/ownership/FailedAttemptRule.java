package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An attempt of the execution lost its connection, or its sender can have timed out on the ack. */
final class FailedAttemptRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        Stream<Loss> anomalies = handover.owner()
                .streamDisturbances(Kind.LATE_ACK, Kind.CLOSED_CONNECTION)
                .filter(anomaly -> anomaly.kind() == Kind.CLOSED_CONNECTION
                        || anomaly.period().getLengthNs()
                                >= handover.certainty()
                                        .computeMinimumInterruptionNs(
                                                handover.timeouts().ackNs()))
                .filter(anomaly -> !isClosedByExit(handover, anomaly))
                .map(anomaly -> Loss.createRecurring(
                        Loss.Type.FAILED_ATTEMPT,
                        Math.max(handover.claimNs(), findFailureNs(handover, anomaly)),
                        anomaly));
        return Stream.concat(anomalies, findUnseenTimeout(handover).stream());
    }

    /** An exit that closes the connection before any timeout is one loss, not two. */
    private static boolean isClosedByExit(Handover handover, Disturbance anomaly) {
        TimeRange wait = anomaly.period();
        long timeoutNs = wait.minNs()
                + handover.certainty()
                        .computeMinimumInterruptionNs(handover.timeouts().ackNs());
        // The exit is recorded after the gateway may have seen the connection close.
        long closedNs = wait.maxNs()
                + (handover.certainty() == Certainty.PROVEN
                        ? handover.timeouts().stallNs()
                        : 0);
        return anomaly.kind() == Kind.CLOSED_CONNECTION
                && handover.owner()
                        .streamDisturbances(Kind.EXIT)
                        .anyMatch(exit -> exit.period().minNs() <= Math.min(closedNs, timeoutNs));
    }

    private static long findFailureNs(Handover handover, Disturbance anomaly) {
        EngineTimeouts timeouts = handover.timeouts();
        TimeRange wait = anomaly.period();
        // The sender's timer may have started a little before the gateway read the attempt.
        long marginNs = handover.certainty() == Certainty.POSSIBLE ? timeouts.stallNs() : 0;
        long timeoutNs = Math.max(wait.minNs() - marginNs, handover.claimNs()) + timeouts.ackNs();
        if (anomaly.kind() == Kind.LATE_ACK) {
            return timeoutNs;
        }
        // The gateway may notice a closed connection only when it has the ack to send.
        return handover.certainty() == Certainty.POSSIBLE
                ? wait.minNs()
                : Math.min(timeoutNs, Math.max(wait.minNs(), wait.maxNs() - timeouts.stallNs()));
    }

    /** A sender that is suspended or cut off near an attempt can time out although the gateway answered promptly. */
    private static Optional<Loss> findUnseenTimeout(Handover handover) {
        Ownership owner = handover.owner();
        long ackNs = handover.timeouts().ackNs();
        List<Disturbance> holds = owner.streamDisturbances(Kind.PAUSE, Kind.WITNESS_PARTITION, Kind.STALL)
                .toList();
        // An attempt is recorded only after the last of several overlapping holds.
        List<TimeRange> nearAttempts = TimeRange.mergeRanges(
                        holds.stream().map(Disturbance::period).toList())
                .stream()
                .filter(period -> owner.attemptTimesNs().isEmpty()
                        || owner.attemptTimesNs().stream().anyMatch(period.addMargin(ackNs)::containsTime))
                .toList();
        List<Disturbance> causes = holds.stream()
                .filter(hold -> nearAttempts.stream().anyMatch(hold.period()::overlapsRange))
                .toList();
        return new Interruptions(causes, ackNs, handover.certainty())
                .findExpiry(handover.claimNs() + ackNs)
                .map(expiry -> Loss.createRecurring(Loss.Type.FAILED_ATTEMPT, expiry.timeNs(), expiry.cause()));
    }
}
