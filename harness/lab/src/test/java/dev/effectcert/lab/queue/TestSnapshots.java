package dev.effectcert.lab.queue;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.coordinator.task.AgentTable;
import dev.effectcert.coordinator.task.SchedulerSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;

final class TestSnapshots {
    private TestSnapshots() {}

    static SchedulerSnapshot createIdleAgent(int maxHosts, int maxRuns) {
        AgentTable.Machine machine = new AgentTable.Machine(
                new TaskMember("agent", 1), new AgentCapacity(1, 1, maxHosts, maxRuns), true, Set.of(), Map.of());
        return new SchedulerSnapshot(List.of(machine), 0, List.of(), Map.of());
    }
}
