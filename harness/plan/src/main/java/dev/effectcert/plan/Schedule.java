package dev.effectcert.plan;

import dev.effectcert.plan.experiment.Scenario;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The draws of the planner.
 *
 * @param scenarios these run on cells; all else concerns the main deployment
 */
public record Schedule(
        List<HostGroup> groups,
        List<Race> races,
        List<Race> controlRaces,
        List<Scenario> scenarios,
        List<Fault> faults,
        List<PlannedWorkflow> workflows) {

    /** Creates a schedule without races or scenarios. */
    public Schedule(List<HostGroup> groups, List<Fault> faults, List<PlannedWorkflow> workflows) {
        this(groups, List.of(), List.of(), List.of(), faults, workflows);
    }

    /** Returns a new set of the steps that are held at their gates. */
    public SortedSet<Integer> collectAnchoredSteps() {
        SortedSet<Integer> steps = new TreeSet<>();

        faults.stream()
                .filter(fault -> fault.anchor() == Fault.Anchor.AFTER_CLAIM)
                .forEach(fault -> steps.add(fault.step()));
        return steps;
    }
}
