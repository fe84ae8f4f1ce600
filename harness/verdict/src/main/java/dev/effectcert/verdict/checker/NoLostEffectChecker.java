package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks {@code no-lost-effect}, which accounts for every planned step. */
record NoLostEffectChecker(RunHistory history, MissingEffectClassifier missingEffects) implements Checker {
    @Override
    public void checkRun(Consumer<Finding> findings) {
        Map<Integer, Recorded<WorkflowTimedOut>> timeouts = new HashMap<>();
        history.log()
                .listEvents(WorkflowTimedOut.class)
                .forEach(record -> timeouts.put(record.event().workflow(), record));
        for (PlannedWorkflow workflow : history.plan().getWorkflows()) {
            Optional<Recorded<WorkflowSubmitted>> submission = history.log().findSubmission(workflow);
            // The check of the quiet window says whether one was needed, and whether it had to complete.
            if (workflow.isClosing() && history.log().findCompletion(workflow).isEmpty()) {
                continue;
            }
            if (submission.isEmpty()) {
                findings.accept(Finding.createForRun(
                        Reason.PLAN_INCOMPLETE, "Workflow " + workflow.index() + " was never submitted."));
            } else if (workflow.isSchedule()) {
                checkSchedule(workflow, submission.get().id(), timeouts.get(workflow.index()))
                        .ifPresent(findings);
            } else if (history.log().findCompletion(workflow).isEmpty()) {
                findings.accept(describeUnfinished(workflow, submission.get().id(), timeouts.get(workflow.index())));
            } else {
                history.steps()
                        .streamUndeliveredSteps(workflow)
                        .forEach(step -> missingEffects.classifyStep(step).ifPresent(findings));
            }
        }
    }

    /** An engine may skip ticks, but not all that follow a fault. */
    private Optional<Finding> checkSchedule(
            PlannedWorkflow schedule, RecordId submission, @Nullable Recorded<WorkflowTimedOut> timeout) {
        int lastTick = RunHistory.streamSteps(schedule)
                .filter(history.steps()::isDelivered)
                .max()
                .orElse(schedule.firstStep() - 1);
        return Optional.ofNullable(timeout)
                .map(record -> Finding.createForStep(
                        Reason.WORKFLOW_UNFINISHED,
                        Math.min(lastTick + 1, schedule.firstStep() + schedule.stepCount() - 1),
                        "is a tick of schedule " + schedule.index() + ", which did not keep ticking; "
                                + Messages.abbreviateText(record.event().lastResponse()),
                        List.of(submission, record.id())));
    }

    private Finding describeUnfinished(
            PlannedWorkflow workflow, RecordId submission, @Nullable Recorded<WorkflowTimedOut> timeout) {
        int step = history.steps().streamUndeliveredSteps(workflow).findFirst().orElse(workflow.firstStep());
        String predicate = "is in workflow " + workflow.index() + ", which was never reported complete";
        return timeout == null
                ? Finding.createForStep(Reason.WORKFLOW_UNFINISHED, step, predicate, List.of(submission))
                : Finding.createForStep(
                        Reason.WORKFLOW_UNFINISHED,
                        step,
                        predicate + "; the last response was: "
                                + Messages.abbreviateText(timeout.event().lastResponse()),
                        List.of(submission, timeout.id()));
    }
}
