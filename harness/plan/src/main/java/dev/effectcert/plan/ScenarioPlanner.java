package dev.effectcert.plan;

import java.util.List;
import java.util.Random;

/** Draws the scenarios of a schedule, and adds their workflows and faults to its draft. */
@FunctionalInterface
public interface ScenarioPlanner {
    record Result(List<Scenario> scenarios, List<List<Scenario>> spareRounds) {}

    Result planScenarios(List<HostGroup> groups, ScheduleDraft draft, Random random);
}
