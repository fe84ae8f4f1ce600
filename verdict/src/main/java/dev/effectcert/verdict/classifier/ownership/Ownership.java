package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.Recorded;
import dev.effectcert.verdict.history.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the evidence shows of one executor's ownership of a step. Times are on the clock of {@code agent}.
 *
 * @param start the execution's first record or, if it left none, the record that shows the step abandoned
 * @param earliestClaimNs the executor cannot have had the step before this
 * @param dependencyNs when the executor itself first sent a step on which this one depends, if it did before {@code
 *     startNs}; otherwise {@code earliestClaimNs}
 * @param workflowLeaseNs if the executor may have held a lease on the workflow since an earlier step, the earliest
 *     start of that lease; otherwise infinity
 * @param wasGivenWorkflow whether this is a first step that needs no dispatch, and its workflow was submitted to the executor's host
 * @param exitNs the executor was gone by this time
 * @param completionNs when the workflow was reported complete
 * @param dependentNs when a dependent step began
 * @param attemptTimesNs ascending; empty for an abandoned step
 * @param disturbances all that touched the executor, its agent, the services or the execution's acks
 * @param longPolls those of the executor from {@code earliestClaimNs} to {@code startNs}
 */
record Ownership(
        Sender executor,
        int agent,
        Recorded<?> start,
        long startNs,
        long earliestClaimNs,
        long dependencyNs,
        long workflowLeaseNs,
        boolean wasGivenWorkflow,
        long exitNs,
        long completionNs,
        long dependentNs,
        List<Long> attemptTimesNs,
        List<Disturbance> disturbances,
        List<Disturbance> longPolls) {

    /**
     * Returns whether the execution can be expected to have waited in an outbox: another host sent it, or a later
     * incarnation of an executor that had the workflow.
     */
    boolean isFromOutbox() {
        return start.event() instanceof Attempt attempt
                && !attempt.sender().equals(executor)
                && (attempt.sender().host() != executor.host()
                        || workflowLeaseNs < TimeRange.INFINITY_NS
                        || wasGivenWorkflow);
    }

    boolean isSentByAnother() {
        return start.event() instanceof Attempt attempt && !attempt.sender().equals(executor);
    }

    /** Returns whether both executors won dispatched claims that were in progress together. */
    boolean racedWith(Ownership other) {
        return agent == other.agent
                && streamClaims().anyMatch(claim -> other.streamClaims().anyMatch(claim::overlapsRange));
    }

    private Stream<TimeRange> streamClaims() {
        return streamDisturbances(Kind.CLAIM_HOLD)
                .map(Disturbance::period)
                .filter(claim -> claim.minNs() == earliestClaimNs);
    }

    /** Returns whether the store could grant a step at {@code timeNs} without any further request of the executor. */
    boolean isPolling(long timeNs) {
        return longPolls.stream().anyMatch(poll -> poll.period().containsTime(timeNs));
    }

    Stream<Disturbance> streamDisturbances(Kind... kinds) {
        return disturbances.stream().filter(disturbance -> List.of(kinds).contains(disturbance.kind()));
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

    /**
     * Returns how long nothing blocked the executor between the workflow's completion and the execution's start. Short
     * waits only slow it. A stall of its agent, or a long poll whose grant was answered late, may have blocked it.
     */
    long measureLatenessNs(Search search, EngineTimeouts timeouts) {
        Stream<Disturbance> blocks = disturbances.stream().filter(cause -> switch (cause.kind()) {
            case EXIT,
                    SERVICE_OUTAGE,
                    PAUSE,
                    WITNESS_PARTITION,
                    LINK_PARTITION,
                    CLAIM_HOLD,
                    LONG_SERVICE_DELAY,
                    UNMEASURED_SERVICE -> true;
            case STALL -> cause.sender() != null || search != Search.STRICT;
            default -> false;
        });
        Stream<Disturbance> lateGrants = longPolls.stream()
                .filter(poll -> search != Search.STRICT
                        && Math.max(earliestClaimNs, poll.period().minNs()) + timeouts.takeoverNs() <= completionNs);
        return measureHealthyNs(completionNs, Stream.concat(blocks, lateGrants));
    }

    private long measureHealthyNs(long fromNs, Stream<Disturbance> causes) {
        return listHealthyPeriods(fromNs, startNs, causes).stream()
                .mapToLong(TimeRange::getLengthNs)
                .sum();
    }

    boolean startsPromptlyAfter(long timeNs, EngineTimeouts timeouts) {
        // A hold at the gate before the start belongs to another execution.
        return measureHealthyNs(timeNs, disturbances.stream().filter(hold -> hold.kind() != Kind.GATE_HOLD))
                <= timeouts.getSettlementNs() / 2;
    }

    private static List<TimeRange> listHealthyPeriods(long fromNs, long toNs, Stream<Disturbance> causes) {
        return new TimeRange(fromNs, toNs)
                .subtractRanges(causes.map(Disturbance::period).toList());
    }
}
