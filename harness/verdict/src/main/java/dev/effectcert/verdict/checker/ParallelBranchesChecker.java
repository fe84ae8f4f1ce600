package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks {@code parallel-branches}. */
final class ParallelBranchesChecker implements Checker {
    private static final int FIRST_BRANCH = 1;
    private static final int SECOND_BRANCH = 2;

    private final RunHistory history;
    private final List<RecordId> openings = new ArrayList<>();
    private Optional<Recorded<GateOpened>> firstBranchOpening = Optional.empty();
    private boolean hasConcurrentBranches;

    ParallelBranchesChecker(RunHistory history) {
        this.history = history;
    }

    void addCell(ParallelBranchesChecker checker) {
        openings.addAll(checker.openings);
        hasConcurrentBranches |= checker.hasConcurrentBranches;
    }

    /** Receives, in ascending order, the steps of the scenarios that have no fault. */
    void addStep(StepRecords step) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
        int index = step.getStep() - workflow.firstStep();
        if (workflow.branched() && index == FIRST_BRANCH) {
            firstBranchOpening = step.listEvents(GateOpened.class).stream().findFirst();
            firstBranchOpening.ifPresent(opening -> openings.add(opening.id()));
        } else if (workflow.branched() && index == SECOND_BRANCH) {
            // An engine may commit and send the effects of both branches together.
            List<Recorded<?>> activity = new ArrayList<>(step.getAttempts());
            activity.addAll(step.listEvents(GateEntered.class));
            hasConcurrentBranches |= firstBranchOpening.stream()
                    .anyMatch(opening -> activity.stream()
                            .anyMatch(record -> history.clocks().isBefore(record, opening)));
        }
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (history.plan().getWorkflowOfStep(step.getStep()).branched()) {
            repeat.filter(finding -> !finding.reason().isPermittedRepeat()).ifPresent(findings);
        }
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        if (!hasConcurrentBranches) {
            findings.accept(new Finding(
                    Reason.BRANCHES_NOT_CONCURRENT,
                    null,
                    "%s branches were held at the gate, and no sibling ran before the gate opened."
                            .formatted(openings.size()),
                    openings));
        }
    }
}
