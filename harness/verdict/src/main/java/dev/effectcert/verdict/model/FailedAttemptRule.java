package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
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
        List<Fact> delays = handover.owner().disturbances().stream()
                .filter(delay -> switch (delay.kind()) {
                    case LATE_ACK, CLOSED_ATTEMPT, WITNESS_PARTITION, AGENT_STALL, HOST_STALL -> true;
                    // A resumed sender may see its timer before the ack.
                    case PAUSE ->
                        !handover.needsProof()
                                || handover.owner().attemptTimesNs().stream()
                                        .anyMatch(sentNs ->
                                                sentNs + handover.timeouts().ackNs() <= delay.getEndNs());
                    default -> false;
                })
                .toList();
        return Stream.concat(
                failures,
                Fact.mergePeriods(delays.stream()).stream().flatMap(period -> streamTimeout(handover, period, delays)));
    }

    private static Stream<Loss> streamTimeout(Handover handover, TimeRange period, List<Fact> delays) {
        EngineTimeouts timeouts = handover.timeouts();
        long requiredNs = handover.needsProof() ? timeouts.ackNs() : timeouts.ackNs() * 3 / 4;
        long recordDelayNs = timeouts.getRecordDelayNs();
        // A held attempt is recorded on its release.
        TimeRange reach = new TimeRange(period.minNs() - handover.getRecordDelayNs(), period.maxNs() + recordDelayNs);
        long earliestSendNs = Math.max(handover.claimNs(), handover.owner().gateOpeningNs());
        List<Long> attemptTimesNs = handover.owner().attemptTimesNs();
        return (attemptTimesNs.isEmpty() ? Stream.of(period.minNs()) : attemptTimesNs.stream())
                .filter(reach::containsTime)
                .map(attemptNs -> Math.max(earliestSendNs, Math.min(attemptNs, period.minNs())))
                .filter(sentNs -> sentNs + requiredNs <= period.maxNs())
                .limit(1)
                .map(sentNs -> Math.max(handover.claimNs(), sentNs - recordDelayNs) + requiredNs)
                .map(timeoutNs -> handover.createLoss(
                        TYPE, handover.findResumptionNs(timeoutNs), Fact.findMainCause(delays, period)));
    }
}
