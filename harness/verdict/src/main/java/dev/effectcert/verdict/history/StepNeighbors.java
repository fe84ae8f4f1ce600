package dev.effectcert.verdict.history;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import java.util.stream.IntStream;

/** The direct dependencies and dependents of an engine's step, as run-wide indexes. */
final class StepNeighbors {
    private StepNeighbors() {}

    static IntStream streamDependencies(Plan plan, int step) {
        int firstStep = plan.getWorkflowOfStep(step).firstStep();
        return plan.getDependencies(step).stream().mapToInt(index -> firstStep + index);
    }

    static IntStream streamDependents(Plan plan, int step) {
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step);
        return IntStream.range(step + 1, workflow.firstStep() + workflow.stepCount())
                .limit(workflow.branched() ? workflow.stepCount() : 1)
                .filter(later -> streamDependencies(plan, later).anyMatch(dependency -> dependency == step));
    }
}
