package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * An attempt was refused, closed, or unacknowledged for all of {@code ackTimeout}. Three quarters of that leave doubt. A failure
 * excuses nothing once the owner has had the ack of a retry.
 */
final class FailedAttemptRule {
    private static final Loss.Type TYPE =
            Loss.Type.createRecurring(Rule.FAILED_ATTEMPT).toAvoidable();

    private FailedAttemptRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        List<Fact> hostDelays = listHostDelays(handover);
        long ackedNs = findLastAckedAttemptNs(handover, hostDelays);
        // The gateway may notice a closed connection only when it has the ack to send.
        long noticeNs = handover.needsProof() ? handover.timeouts().stallNs() : TimeRange.INFINITY_NS;
        Stream<Loss> failures = handover.owner()
                .streamFacts(Kind.REFUSED_ATTEMPT, Kind.CLOSED_ATTEMPT)
                .filter(wait -> ackedNs < wait.getStartNs())
                .map(wait -> handover.createLoss(TYPE, Math.max(wait.getStartNs(), wait.getEndNs() - noticeNs), wait));
        List<Fact> delays = Stream.concat(
                        streamAckWaits(handover).filter(wait -> ackedNs < wait.getStartNs()), hostDelays.stream())
                .toList();
        List<Long> attemptTimesNs = handover.owner().activity().attemptTimesNs();
        return Stream.concat(
                failures,
                Fact.mergePeriods(delays.stream()).stream()
                        .flatMap(period -> streamTimeoutsNs(
                                        handover,
                                        period,
                                        attemptTimesNs.isEmpty()
                                                ? Stream.of(period.minNs())
                                                : attemptTimesNs.stream().filter(timeNs -> ackedNs < timeNs))
                                .map(timeoutNs -> handover.createLoss(
                                        TYPE,
                                        handover.findResumptionNs(timeoutNs),
                                        Fact.findMainCause(delays, period)))));
    }

    /** Each of these waits begins with its attempt. */
    private static Stream<Fact> streamAckWaits(Handover handover) {
        return handover.owner().streamFacts(Kind.LATE_ACK, Kind.CLOSED_ATTEMPT);
    }

    /** Lists what can have kept any ack from the owner. */
    private static List<Fact> listHostDelays(Handover handover) {
        return handover.owner().facts().stream()
                .filter(delay -> switch (delay.kind()) {
                    case WITNESS_PARTITION, AGENT_FREEZE, AGENT_STALL, HOST_STALL, HOST_STARVATION -> true;
                    // A resumed sender may see its timer before the ack.
                    case PAUSE ->
                        !handover.needsProof()
                                || handover.owner().activity().attemptTimesNs().stream()
                                        .anyMatch(sentNs ->
                                                sentNs + handover.timeouts().ackNs() <= delay.getEndNs());
                    default -> false;
                })
                .toList();
    }

    /** Returns the owner's last attempt before the successor's start that did not fail, or minus infinity. */
    private static long findLastAckedAttemptNs(Handover handover, List<Fact> hostDelays) {
        return handover.owner().activity().ownAttemptTimesNs().reversed().stream()
                .filter(attemptNs -> attemptNs <= handover.deadlineNs() && !hasFailed(handover, attemptNs, hostDelays))
                .findFirst()
                .orElse(-TimeRange.INFINITY_NS);
    }

    /** A proof needs a closed connection or a whole timeout. Any delay near the attempt leaves doubt. */
    private static boolean hasFailed(Handover handover, long attemptNs, List<Fact> hostDelays) {
        List<Fact> delays = Stream.concat(
                        streamAckWaits(handover).filter(wait -> wait.getStartNs() == attemptNs), hostDelays.stream())
                .toList();
        if (!handover.needsProof()) {
            TimeRange exchange = new TimeRange(attemptNs, attemptNs)
                    .addMargin(handover.timeouts().stallNs());
            return delays.stream().anyMatch(delay -> delay.period().overlapsRange(exchange));
        }
        return delays.stream().anyMatch(delay -> delay.kind() == Kind.CLOSED_ATTEMPT)
                || Fact.mergePeriods(delays.stream()).stream()
                        .flatMap(period -> streamTimeoutsNs(handover, period, Stream.of(attemptNs)))
                        .findAny()
                        .isPresent();
    }

    /** Streams the timeout of the first of {@code attemptTimesNs} that {@code period} kept from its ack for long enough. */
    private static Stream<Long> streamTimeoutsNs(Handover handover, TimeRange period, Stream<Long> attemptTimesNs) {
        EngineTimeouts timeouts = handover.timeouts();
        long requiredNs = handover.needsProof() ? timeouts.ackNs() : Tolerances.getDoubtfulAckWaitNs(timeouts.ackNs());
        long recordDelayNs = timeouts.getRecordDelayNs();
        // A held attempt is recorded on its release.
        TimeRange reach =
                new TimeRange(period.minNs() - handover.premises().getRecordDelayNs(), period.maxNs() + recordDelayNs);
        long earliestSendNs =
                Math.max(handover.claimNs(), handover.owner().activity().gateOpeningNs());
        return attemptTimesNs
                .filter(reach::containsTime)
                .flatMap(attemptNs -> {
                    long sentNs = Math.max(earliestSendNs, Math.min(attemptNs, period.minNs()));
                    // A stall that is too short for a record can have delayed the attempt on its way to the gateway.
                    long earlyTimeoutNs = Math.max(earliestSendNs, attemptNs - timeouts.stallNs()) + timeouts.ackNs();
                    return Stream.concat(
                            Stream.of(Math.max(handover.claimNs(), sentNs - recordDelayNs) + requiredNs)
                                    .filter(_ -> sentNs + requiredNs <= period.maxNs()),
                            Stream.of(earlyTimeoutNs)
                                    .filter(timeNs -> !handover.needsProof() && timeNs <= period.maxNs()))
                            .min(Long::compare)
                            .stream();
                })
                .limit(1);
    }
}
