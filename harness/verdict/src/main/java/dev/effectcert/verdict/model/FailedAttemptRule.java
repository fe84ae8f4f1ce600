package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** An attempt was refused, closed, or unacknowledged for all of {@code ackTimeout}. Three quarters of that leave doubt. */
final class FailedAttemptRule {
    private static final Loss.Type TYPE =
            Loss.Type.createRecurring(Rule.FAILED_ATTEMPT).toAvoidable();

    private FailedAttemptRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        // The gateway may notice a closed connection only when it has the ack to send.
        long noticeNs = handover.needsProof() ? handover.timeouts().stallNs() : TimeRange.INFINITY_NS;
        Stream<Loss> failures = handover.owner()
                .streamFacts(Kind.REFUSED_ATTEMPT, Kind.CLOSED_ATTEMPT)
                .map(wait -> handover.createLoss(TYPE, Math.max(wait.getStartNs(), wait.getEndNs() - noticeNs), wait));
        List<Fact> delays = handover.owner().facts().stream()
                .filter(delay -> switch (delay.kind()) {
                    case LATE_ACK, CLOSED_ATTEMPT, WITNESS_PARTITION, AGENT_STALL, HOST_STALL -> true;
                    // A resumed sender may see its timer before the ack.
                    case PAUSE ->
                        !handover.needsProof()
                                || handover.owner().activity().attemptTimesNs().stream()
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
        long requiredNs = handover.needsProof() ? timeouts.ackNs() : Tolerances.getDoubtfulAckWaitNs(timeouts.ackNs());
        long recordDelayNs = timeouts.getRecordDelayNs();
        // A held attempt is recorded on its release.
        TimeRange reach =
                new TimeRange(period.minNs() - handover.premises().getRecordDelayNs(), period.maxNs() + recordDelayNs);
        long earliestSendNs =
                Math.max(handover.claimNs(), handover.owner().activity().gateOpeningNs());
        List<Long> attemptTimesNs = handover.owner().activity().attemptTimesNs();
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
