package dev.effectcert.verdict.checker;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.Set;
import java.util.stream.Collectors;

/** What one deployment contributes to the checks that span the run. The main deployment's tallies absorb those of the cells. Not thread-safe. */
public final class RecoveryTallies {
    private final Plan plan;
    private final Set<PlannedWorkflow> workflowsWithFault;
    private final FaultCounter faults;
    private final StepTimeoutChecker stepTimeouts;
    private final ParallelBranchesChecker branches;

    RecoveryTallies(RunHistory history) {
        plan = history.plan();
        workflowsWithFault = plan.getFaults().stream()
                .map(fault -> plan.getWorkflowOfStep(fault.step()))
                .collect(Collectors.toSet());
        faults = new FaultCounter(history);
        stepTimeouts = new StepTimeoutChecker(history);
        branches = new ParallelBranchesChecker(history);
    }

    void addStep(StepRecords step) {
        faults.addStep(step);
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step.getStep());
        if (workflow.purpose() == PlannedWorkflow.Purpose.SCENARIO && !workflowsWithFault.contains(workflow)) {
            stepTimeouts.addStep(step);
            branches.addStep(step);
        }
    }

    void addCell(int cell, RecoveryTallies tallies) {
        faults.addCell(cell, tallies.faults);
        stepTimeouts.addCell(cell, tallies.stepTimeouts);
        branches.addCell(tallies.branches);
    }

    FaultCounter getFaults() {
        return faults;
    }

    StepTimeoutChecker getStepTimeouts() {
        return stepTimeouts;
    }

    ParallelBranchesChecker getBranches() {
        return branches;
    }
}
