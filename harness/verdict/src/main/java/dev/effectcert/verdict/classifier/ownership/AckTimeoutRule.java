package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An attempt of the execution went unacknowledged for all of {@code ackTimeout}. Three quarters of it leave doubt. */
final class AckTimeoutRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        // A paused sender has its ack in time, although it may see its timer first.
        List<Disturbance> causes = handover.owner()
                .streamDisturbances(
                        Kind.LATE_ACK,
                        Kind.CLOSED_ATTEMPT,
                        Kind.WITNESS_PARTITION,
                        Kind.PAUSE,
                        Kind.AGENT_STALL,
                        Kind.HOST_STALL)
                .filter(cause -> cause.kind() != Kind.PAUSE || !handover.needsProof())
                .toList();
        return TimeRange.mergeRanges(causes.stream().map(Disturbance::period).toList()).stream()
                .flatMap(period -> findTimeout(handover, period, causes).stream());
    }

    private static Optional<Loss> findTimeout(Handover handover, TimeRange period, List<Disturbance> causes) {
        EngineTimeouts timeouts = handover.timeouts();
        long requiredNs = handover.needsProof() ? timeouts.ackNs() : timeouts.ackNs() * 3 / 4;
        // An ack can be outstanding for the stall threshold without a record. A held attempt is recorded on its
        // release.
        TimeRange reach = new TimeRange(
                period.minNs() - (handover.needsProof() ? timeouts.getRecordDelayNs() : timeouts.stallNs()),
                period.maxNs() + timeouts.getRecordDelayNs());
        List<Long> attemptTimesNs = handover.owner().attemptTimesNs();
        return (attemptTimesNs.isEmpty() ? Stream.of(period.minNs()) : attemptTimesNs.stream())
                .filter(reach::containsTime)
                .map(attemptNs -> Math.max(handover.claimNs(), Math.min(attemptNs, period.minNs())))
                .filter(sentNs -> sentNs + requiredNs <= period.maxNs())
                .findFirst()
                .map(sentNs -> handover.createLoss(
                        FailedAttemptRule.TYPE,
                        Math.max(handover.claimNs(), sentNs - timeouts.getRecordDelayNs()) + requiredNs,
                        Collections.max(
                                causes,
                                Comparator.comparingLong(cause ->
                                        period.intersectRange(cause.period()).getLengthNs()))));
    }
}
