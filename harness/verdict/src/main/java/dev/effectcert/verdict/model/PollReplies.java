package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowNamed;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.history.Execution;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which of an executor's long polls can have granted a step that it started only later. Every idle host has long polls, so a poll
 * alone is no reason to suspect such a prefetch.
 *
 * @param isComplete whether every poll that granted a step of the workflow is among {@code named}
 * @param named the waits whose replies named the workflow
 * @param unused those of {@code named} that no execution of the step followed at once
 */
record PollReplies(boolean isComplete, List<TimeRange> named, List<TimeRange> unused) {
    /** Stands for an executor that is declared to claim ahead, so that any of its polls can have been a grant. */
    private static final PollReplies ANY =
            new PollReplies(false, List.of(TimeRange.UNBOUNDED), List.of(TimeRange.UNBOUNDED));

    static PollReplies fromHistory(RunHistory history, StepRecords step, Sender executor, boolean namesWorkflows) {
        if (Boolean.TRUE.equals(history.run().manifest().claimsAhead())) {
            return ANY;
        }
        long stallNs = history.plan().getStallThreshold().toNanos();
        List<TimeRange> named = history.claimBounds()
                .listSlowReplies(history.plan().getWorkflowOfStep(step.getStep()), executor, stallNs);
        return new PollReplies(
                namesWorkflows && named.size() < WorkflowNamed.MAX_SLOW_REPLIES,
                named,
                named.stream()
                        .filter(wait -> streamStarts(step, executor)
                                .map(Recorded::timeNs)
                                .noneMatch(new TimeRange(wait.maxNs(), wait.maxNs() + stallNs)::containsTime))
                        .toList());
    }

    private static Stream<Recorded<?>> streamStarts(StepRecords step, Sender executor) {
        return Stream.concat(
                step.getExecutions().stream()
                        .filter(execution -> execution.executor().equals(executor))
                        .map(Execution::start),
                step.listEvents(GateEntered.class).stream()
                        .filter(entry -> entry.event().sender().equals(executor)));
    }

    /** A process that has already lost an execution needs a reply that named the workflow, and that no other execution accounts for. */
    boolean mayHaveGranted(Fact poll, boolean hasLostExecution) {
        long middleNs = poll.getStartNs() + poll.period().getLengthNs() / 2;
        return (!isComplete && !hasLostExecution)
                || (hasLostExecution ? unused : named).stream().anyMatch(wait -> wait.containsTime(middleNs));
    }
}
