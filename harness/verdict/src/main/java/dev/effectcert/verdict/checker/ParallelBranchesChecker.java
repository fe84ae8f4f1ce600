package dev.effectcert.verdict.checker;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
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
    private Optional<StepRecords> firstBranch = Optional.empty();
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
            firstBranch = Optional.of(step);
            step.listEvents(GateOpened.class).stream().findFirst().ifPresent(opening -> openings.add(opening.id()));
        } else if (workflow.branched()
                && index == SECOND_BRANCH
                && !step.getAttempts().isEmpty()) {
            hasConcurrentBranches |= firstBranch
                    .filter(sibling -> entersBeforeOpening(step, sibling) && entersBeforeOpening(sibling, step))
                    .isPresent();
        }
    }

    /** Returns whether {@code step} entered its gate before that of {@code sibling} first opened. */
    private boolean entersBeforeOpening(StepRecords step, StepRecords sibling) {
        return sibling.listEvents(GateOpened.class).stream()
                .limit(1)
                .anyMatch(opening -> step.listEvents(GateEntered.class).stream()
                        .anyMatch(entry -> history.clocks().isBefore(entry, opening)));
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
                    "%s branches were held at the gate, and none waited there together with its sibling."
                            .formatted(openings.size()),
                    openings));
        }
    }
}
