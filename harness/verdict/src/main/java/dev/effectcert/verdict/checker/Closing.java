package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.HostEvent.ClockShiftMissed;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks that a deployment completed a workflow after its quiet window, and then stayed quiet for {@code redeliveryHorizon}. An
 * engine whose service hangs is as silent as a correct one, and the end of a hang can itself cause a duplicate.
 */
record Closing(RunHistory history, boolean isCell) {
    /** Returns the submission that ends the idle window of {@code agent}, unless the clocks have jumped. */
    Optional<Recorded<WorkflowSubmitted>> findSubmission(int agent) {
        return hasJumped() ? Optional.empty() : streamSubmissions(agent).reduce((_, later) -> later);
    }

    Optional<Finding> findViolation(Recorded<?> seal, WindowStalls.Window window) {
        int agent = seal.getAgent();
        Recorded<WorkflowSubmitted> submission = findSubmission(agent).orElse(null);
        if (submission == null) {
            return needsWorkflow(agent)
                    ? Optional.of(Finding.createForRun(
                            Reason.QUIET_NOT_OBSERVED,
                            "Agent %s submitted no workflow after its quiet window.".formatted(agent),
                            seal.id()))
                    : Optional.empty();
        }
        // A restart of the window adds a workflow, and must not hide the loss of an earlier one.
        Optional<Recorded<WorkflowSubmitted>> unfinished = streamSubmissions(agent)
                .filter(submitted ->
                        history.log().findCompletion(getWorkflow(submitted)).isEmpty())
                .findFirst();
        if (unfinished.isPresent()) {
            return Optional.of(Finding.createForRun(
                    Reason.ENGINE_UNRESPONSIVE,
                    "Workflow %s followed the quiet window and did not complete, so the engine may have hung in that window."
                            .formatted(unfinished.get().event().workflow()),
                    unfinished.get().id()));
        }
        Recorded<WorkflowCompleted> completion =
                history.log().findCompletion(getWorkflow(submission)).orElseThrow();
        TimeRange silence = new TimeRange(
                Math.max(completion.timeNs(), history.streams().getLastClosingAttemptNs(agent)), seal.timeNs());
        long silenceNs = silence.getLengthNs() - silence.measureOverlapNs(window.mergeStalls());
        return silenceNs < Math.max(getHorizonNs(), measureWaitsNs(window, submission, completion))
                ? Optional.of(new Finding(
                        Reason.QUIET_NOT_OBSERVED,
                        null,
                        "Agent %s was sealed only %s after its closing workflow."
                                .formatted(agent, Messages.formatDuration(Math.max(0, silenceNs))),
                        List.of(completion.id(), seal.id())))
                : Optional.empty();
    }

    /** Returns the part of the idle window in which a service may have hung. The agent had seen these records when it sealed. */
    private long measureWaitsNs(
            WindowStalls.Window window,
            Recorded<WorkflowSubmitted> submission,
            Recorded<WorkflowCompleted> completion) {
        List<TimeRange> waits = history.log().listEvents(ServiceDelayed.class, submission.getAgent()).stream()
                .filter(wait -> wait.timeNs() <= completion.timeNs())
                .map(wait -> new TimeRange(wait.timeNs() - wait.event().durationNs(), wait.timeNs()))
                .toList();
        List<TimeRange> mergedWaits = TimeRange.mergeRanges(waits);
        return new TimeRange(window.period().minNs(), submission.timeNs())
                .subtractRanges(window.mergeStalls()).stream()
                        .mapToLong(part -> part.measureOverlapNs(mergedWaits))
                        .sum();
    }

    /** Returns whether a closing workflow had made an attempt within {@code redeliveryHorizon} before {@code record}. */
    boolean wasActive(Recorded<?> record) {
        return record.timeNs() - history.streams().getLastClosingAttemptNs(record.getAgent()) < getHorizonNs();
    }

    /**
     * Returns whether {@code step} is of a closing workflow that ran on faked monotonic clocks. There a sleep may never end, in
     * the middle of a step and without a record. So the workflow shows only whether the cell still works, and has no findings.
     */
    static boolean runsOnFakedMonotonicClocks(RunHistory history, int step) {
        return history.plan().getWorkflowOfStep(step).isClosing()
                && new Closing(history, /* isCell= */ true).hasJumped()
                && history.log().listEvents(ExperimentStarted.class).stream()
                        .anyMatch(start ->
                                start.event().experiment().selectCellKind() == CellKind.WALL_AND_MONOTONIC_CLOCK);
    }

    /** The harness's own jump of the clocks can hang a correct engine. That jump then counts as not covered. */
    private boolean hasJumped() {
        return history.log().listEvents(ClocksShifted.class).stream()
                .anyMatch(shift -> shift.event().host() < 0);
    }

    /** The clocks of a cell may disagree after a missed shift, and it then gets no request. */
    private boolean needsWorkflow(int agent) {
        return isCell
                ? !hasJumped()
                        && history.log().listEvents(ClockShiftMissed.class).isEmpty()
                : history.plan().getWorkflows().stream()
                        .anyMatch(workflow ->
                                workflow.isClosing() && history.run().getAgentOfGroup(workflow.group()) == agent);
    }

    private Stream<Recorded<WorkflowSubmitted>> streamSubmissions(int agent) {
        // The first submission of each workflow counts, since a start that failed is repeated.
        return history.plan().getWorkflows().stream()
                .filter(PlannedWorkflow::isClosing)
                .flatMap(workflow -> history.log().findSubmission(workflow).stream())
                .filter(submission -> submission.getAgent() == agent);
    }

    private PlannedWorkflow getWorkflow(Recorded<WorkflowSubmitted> submission) {
        return history.plan().getWorkflows().get(submission.event().workflow());
    }

    private long getHorizonNs() {
        return history.run().manifest().timings().redeliveryHorizon().toNanos();
    }
}
