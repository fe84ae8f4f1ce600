package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the evidence shows of one executor's ownership of a step. Times are on the clock of {@code agent}.
 *
 * @param start the execution's first record or, if it left none, the record that shows the step abandoned
 * @param gateOpeningNs the execution was still in the step's body at this time
 * @param earliestClaimNs the executor cannot have had the step before this
 * @param dueNs when the step's signal, timer or tick was due, or minus infinity
 * @param namings the times at which the executor's links began to carry the workflow's id, up to {@code startNs}; empty if
 *     they show no ids
 * @param workflowLeaseNs if no other host sent the previous step, when the executor's links first carried the workflow's
 *     id; otherwise infinity
 * @param dependencyNs when the executor itself first sent a step on which this one depends, or minus infinity
 * @param exitNs the executor was gone by this time
 * @param completionNs when the workflow was reported complete
 * @param dependentNs when a dependent step began
 * @param attemptTimesNs ascending; empty for an abandoned step
 * @param sentBesideSlowAcks whether the executor's host was waiting for a slow ack in the second of the last attempt
 * @param followsUnsentExecution whether another execution entered the gate earlier, and sent nothing
 * @param heldMessages all that an experiment held of the executor, even those that {@code disturbances} leaves out;
 *     empty if the executor had run the step before, since they can be that execution's
 * @param disturbances all that touched the executor, its agent, the services or the execution's attempts
 * @param longPolls those of the executor from {@code earliestClaimNs} to {@code startNs}, and the periods in which a
 *     grant can have been on its way to the executor without a request
 */
record Ownership(
        Sender executor,
        int agent,
        Recorded<?> start,
        long startNs,
        long gateOpeningNs,
        long earliestClaimNs,
        long dueNs,
        List<TimeRange> namings,
        long workflowLeaseNs,
        long dependencyNs,

        long exitNs,
        long completionNs,
        long dependentNs,
        List<Long> attemptTimesNs,
        boolean sentBesideSlowAcks,
        boolean followsUnsentExecution,
        List<Fact> heldMessages,
        List<Fact> disturbances,
        List<Fact> longPolls) {
    private static final Set<Kind> KINDS_THAT_HOLD_NO_BODY =
            Set.of(Kind.SERVICE_OUTAGE, Kind.SERVICES_DOWN, Kind.UNMEASURED_SERVICE);

    /** Returns whether the executor is only inferred, because another process can have sent its delivery from an outbox. */
    boolean isInferred() {
        return start.event() instanceof Attempt attempt
                && !attemptTimesNs.isEmpty()
                && !attempt.sender().equals(executor);
    }

    /** Returns whether the executor was the first to send the previous step. */
    boolean continuesWorkflow() {
        return -TimeRange.INFINITY_NS < dependencyNs && dependencyNs <= earliestClaimNs;
    }

    /** Returns whether the store could grant a step at {@code timeNs} without any further request of the executor. */
    boolean isPolling(long timeNs) {
        return longPolls.stream().anyMatch(poll -> poll.period().containsTime(timeNs));
    }

    Stream<Fact> streamDisturbances(Kind... kinds) {
        List<Kind> selectedKinds = List.of(kinds);
        return disturbances.stream().filter(disturbance -> selectedKinds.contains(disturbance.kind()));
    }

    Stream<Fact> streamHolds() {
        return disturbances.stream().filter(disturbance -> disturbance.kind().isHold());
    }

    /** Streams all that can have delayed a request to the store. */
    Stream<Fact> streamStoreDelays() {
        return disturbances.stream().filter(delay -> delay.kind().delaysStore());
    }

    /** Returns the end of the first undisturbed {@code durationNs} after the last attempt, or infinity. */
    long findHealthyPeriodEndNs(long durationNs) {
        return attemptTimesNs.isEmpty()
                ? TimeRange.INFINITY_NS
                : listHealthyPeriods(attemptTimesNs.getLast(), TimeRange.INFINITY_NS, disturbances.stream()).stream()
                        .filter(period -> period.getLengthNs() >= durationNs)
                        .mapToLong(period -> period.minNs() + durationNs)
                        .findFirst()
                        .orElse(TimeRange.INFINITY_NS);
    }

    /** Returns when the step was settled. A dependent step alone proves nothing, since the body may have enqueued it. */
    long findSettlementNs(EngineTimeouts timeouts) {
        return Math.min(completionNs, Math.max(dependentNs, findHealthyPeriodEndNs(timeouts.getSettlementNs())));
    }

    /** Returns for how long nothing held the executor between {@code fromNs} and its first record. */
    long measureIdleNs(long fromNs) {
        return listIdlePeriods(fromNs).stream()
                .mapToLong(TimeRange::getLengthNs)
                .sum();
    }

    /** Returns the earliest time from {@code fromNs} on after which {@link #measureIdleNs} is at most {@code limitNs}. */
    long findPromptClaimNs(long fromNs, long limitNs) {
        long remainingNs = limitNs;
        for (TimeRange period : listIdlePeriods(fromNs).reversed()) {
            if (period.getLengthNs() > remainingNs) {
                return period.maxNs() - remainingNs;
            }
            remainingNs -= period.getLengthNs();
        }
        return fromNs;
    }

    private List<TimeRange> listIdlePeriods(long fromNs) {
        return listHealthyPeriods(
                fromNs,
                startNs,
                disturbances.stream().filter(cause -> !KINDS_THAT_HOLD_NO_BODY.contains(cause.kind())));
    }

    private static List<TimeRange> listHealthyPeriods(long fromNs, long toNs, Stream<Fact> causes) {
        return new TimeRange(fromNs, toNs)
                .subtractRanges(causes.map(Fact::period).toList());
    }
}
