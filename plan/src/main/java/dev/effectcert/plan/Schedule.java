package dev.effectcert.plan;

import java.util.List;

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
        List<PlannedWorkflow> workflows) {}
