package dev.effectcert.plan;

import dev.effectcert.plan.PlannedWorkflow.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The workflows, steps and faults of a schedule that is being built, numbered in the order of their addition. */
public final class ScheduleDraft {
    private final List<PlannedWorkflow> workflows = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private int stepCount;

    List<PlannedWorkflow> getWorkflows() {
        return List.copyOf(workflows);
    }

    List<Fault> getFaults() {
        return List.copyOf(faults);
    }

    int getStepCount() {
        return stepCount;
    }

    /** Passes the next fault id to {@code factory}. */
    public Fault addFault(IntFunction<Fault> factory) {
        faults.add(factory.apply(faults.size()));
        return faults.getLast();
    }

    public PlannedWorkflow addWorkflow(
            Purpose purpose, HostGroup group, int host, int length, boolean awaitsDispatch, boolean branched) {
        workflows.add(new PlannedWorkflow(
                workflows.size(), purpose, group.index(), host, stepCount, length, awaitsDispatch, branched));
        stepCount += length;
        return workflows.getLast();
    }
}
