package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;

/**
 * What the evidence shows of the claim that led to one execution.
 *
 * @param earliestNs the executor cannot have had the step before this
 * @param dueNs when the step's signal, timer or tick was due, or minus infinity
 * @param dueBoundNs as {@code dueNs}, but minus infinity if the engine may claim ahead
 * @param namedNs the first message from about {@code earliestNs} on that named the workflow, and so can have been the
 *     claim; the execution's start if its links show no ids
 * @param arrivalNs when a message that named the workflow first reached the proxy from {@code earliestNs} on, or infinity
 * @param isArrivalGrant whether that message was a call of a pushing server, or came during a long poll
 * @param submissionNs when the workflow was first submitted, or minus infinity
 * @param workflowLeaseNs if no other host sent the previous step, when the executor can first have had the workflow or, in
 *     a proof, when its links first carried the workflow's id; otherwise infinity
 * @param dependencyNs when the executor itself first sent a step on which this one depends, or minus infinity
 * @param heldMessages all that an experiment held of the executor; empty if the executor had run the step before, since
 *     they can be that execution's
 * @param longPolls those of the executor from {@code earliestNs} to its start, and the periods in which a grant can
 *     have been on its way to the executor without a request
 * @param earliestLossNs a disturbance that ended before this cannot have cost the executor the step. None that ended before the
 *     submission proves a loss
 */
record Claim(
        long earliestNs,
        long dueNs,
        long dueBoundNs,
        long namedNs,
        long arrivalNs,
        boolean isArrivalGrant,
        long submissionNs,
        long workflowLeaseNs,
        long dependencyNs,
        List<Fact> heldMessages,
        List<Fact> longPolls,
        PollReplies pollReplies,
        long earliestLossNs) {

    /** Returns whether the executor was the first to send the previous step. */
    boolean continuesWorkflow() {
        return -TimeRange.INFINITY_NS < dependencyNs && dependencyNs <= earliestNs;
    }

    /** Returns the end of the long poll of which {@code part} is a part. */
    long findReplyNs(Fact part) {
        return longPolls.stream()
                .filter(poll -> poll.records().equals(part.records()))
                .mapToLong(Fact::getEndNs)
                .reduce(part.getEndNs(), Math::max);
    }

    /** Returns whether the store could grant a step at {@code timeNs} without any further request of the executor. */
    boolean isPolling(long timeNs) {
        return longPolls.stream().anyMatch(poll -> poll.period().containsTime(timeNs));
    }
}
