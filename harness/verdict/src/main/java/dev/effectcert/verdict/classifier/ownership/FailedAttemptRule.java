package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** An attempt was refused, closed, or unacknowledged for all of {@code ackTimeout}. Three quarters of that leave doubt. */
final class FailedAttemptRule implements LossRule {
    private static final Loss.Type TYPE =
            Loss.Type.createRecurring("its delivery").toAvoidable();

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        // The gateway may notice a closed connection only when it has the ack to send.
        long noticeNs = handover.needsProof() ? handover.timeouts().stallNs() : TimeRange.INFINITY_NS;
        Stream<Loss> failures = handover.owner()
                .streamDisturbances(Kind.REFUSED_ATTEMPT, Kind.CLOSED_ATTEMPT)
                .map(wait -> handover.createLoss(TYPE, Math.max(wait.getStartNs(), wait.getEndNs() - noticeNs), wait));
        List<Disturbance> delays = handover.owner().disturbances().stream()
                .filter(delay -> switch (delay.kind()) {
                    case LATE_ACK, CLOSED_ATTEMPT, WITNESS_PARTITION, AGENT_STALL, HOST_STALL -> true;
                    // A paused sender has its ack in time, although it may see its timer first.
                    case PAUSE -> !handover.needsProof();
                    default -> false;
                })
                .toList();
        return Stream.concat(
                failures,
                Disturbance.mergePeriods(delays.stream()).stream()
                        .flatMap(period -> streamTimeout(handover, period, delays)));
    }

    private static Stream<Loss> streamTimeout(Handover handover, TimeRange period, List<Disturbance> delays) {
        EngineTimeouts timeouts = handover.timeouts();
        long requiredNs = handover.needsProof() ? timeouts.ackNs() : timeouts.ackNs() * 3 / 4;
        long recordDelayNs = timeouts.getRecordDelayNs();
        // A shorter wait than the stall threshold has no record, and a held attempt is recorded on its release.
        long unrecordedNs = handover.needsProof() ? recordDelayNs : timeouts.stallNs();
        List<Long> attemptTimesNs = handover.owner().attemptTimesNs();
        return (attemptTimesNs.isEmpty() ? Stream.of(period.minNs()) : attemptTimesNs.stream())
                .filter(new TimeRange(period.minNs() - unrecordedNs, period.maxNs() + recordDelayNs)::containsTime)
                .map(attemptNs -> Math.max(handover.claimNs(), Math.min(attemptNs, period.minNs())))
                .filter(sentNs -> sentNs + requiredNs <= period.maxNs())
                .limit(1)
                .map(sentNs -> Math.max(handover.claimNs(), sentNs - recordDelayNs) + requiredNs)
                .map(timeoutNs -> handover.createLoss(TYPE, timeoutNs, Disturbance.findMainCause(delays, period)));
    }
}
