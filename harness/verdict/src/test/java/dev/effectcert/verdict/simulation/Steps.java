package dev.effectcert.verdict.simulation;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import java.util.List;
import java.util.Optional;

/** The relations between a plan's steps, by their run-wide indexes. */
final class Steps {
    /** The step at this index of its workflow waits for the timer or the signal. */
    static final int WAITING_INDEX = 1;

    private Steps() {}

    static boolean hasWait(Plan plan, int step) {
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step);
        return workflow.isSchedule() || (workflow.waitKind() != null && step == workflow.firstStep() + WAITING_INDEX);
    }

    static List<Integer> listDependencies(Plan plan, int step) {
        int firstStep = plan.getWorkflowOfStep(step).firstStep();
        return plan.getDependencies(step).stream()
                .map(index -> firstStep + index)
                .toList();
    }

    static Optional<Integer> findNextStep(Plan plan, int step) {
        PlannedWorkflow workflow = plan.getWorkflowOfStep(step);
        return Optional.of(step + 1)
                .filter(next -> !workflow.isSchedule() && next < workflow.firstStep() + workflow.stepCount());
    }
}
