package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.StepRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds a declared {@code assignment: server} under which hosts claim their steps, whose wins the judge would then ignore. */
final class ServerAssignmentChecker implements Checker {
    private final Plan plan;
    private final List<RecordId> executorWins = new ArrayList<>();
    private boolean isObserved;

    ServerAssignmentChecker(Plan plan) {
        this.plan = plan;
    }

    /** Only the races outside the load have no fault that could move a step to another host. */
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (!plan.getManifest().hasServerAssignment()
                || plan.getWorkflowOfStep(step.getStep()).purpose() != PlannedWorkflow.Purpose.RACE
                || step.getExecutions().size() != 1) {
            return;
        }
        Sender executor = step.getExecutions().getFirst().executor();
        step.findEvent(
                        ClaimReported.class,
                        result -> result.won() && result.sender().equals(executor))
                .ifPresentOrElse(
                        win -> executorWins.add(win.id()),
                        () -> isObserved |= step.findEvent(ClaimReported.class, ClaimReported::won)
                                .isPresent());
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        if (!isObserved && !executorWins.isEmpty()) {
            findings.accept(new Finding(
                    Reason.SERVER_ASSIGNMENT_NOT_OBSERVED,
                    null,
                    "In all %s races, the step ran on the host that had won the dispatch."
                            .formatted(executorWins.size()),
                    List.of(executorWins.getFirst())));
        }
    }
}
