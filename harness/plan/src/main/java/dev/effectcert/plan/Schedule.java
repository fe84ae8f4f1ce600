package dev.effectcert.plan;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The draws of the planner.
 *
 * @param spareRounds each has at most one scenario of a name, which runs only if none of that name has been staged
 */
public record Schedule(
        List<HostGroup> groups,
        List<Race> races,
        List<Race> controlRaces,
        List<Scenario> scenarios,
        List<List<Scenario>> spareRounds,
        List<Fault> faults,
        List<PlannedWorkflow> workflows) {

    /** Returns a new set of the steps that a scenario or a fault needs to hold at the gate. */
    public SortedSet<Integer> collectAnchoredSteps() {
        SortedSet<Integer> steps = new TreeSet<>();
        scenarios.forEach(scenario -> steps.add(scenario.step()));
        spareRounds.forEach(round -> round.forEach(scenario -> steps.add(scenario.step())));
        faults.stream()
                .filter(fault -> fault.anchor() == Fault.Anchor.AFTER_CLAIM)
                .forEach(fault -> steps.add(fault.step()));
        return steps;
    }
}
