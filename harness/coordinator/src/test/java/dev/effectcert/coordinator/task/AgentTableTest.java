package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AgentTableTest {
    @Test
    void shouldExcludeAFailedAgentOnlyFromThatRunAndOnlyWhileAnotherRemains() {
        AgentTable agents = new AgentTable(Duration.ofNanos(10));
        for (String agent : List.of("a", "b")) {
            agents.addAgent(agent, 0);
            assertThat(agents.acceptReply(agent, new SyncReply(1, 1, new AgentCapacity(1, 1), List.of()), 0))
                    .isTrue();
        }

        agents.recordFailure("a", "run", 0);
        assertThat(listExclusions(agents, 9)).containsExactly(Set.of("run"), Set.of());

        agents.recordFailure("b", "run", 5);
        assertThat(listExclusions(agents, 9)).containsExactly(Set.of(), Set.of());
        assertThat(listExclusions(agents, 10)).containsExactly(Set.of(), Set.of("run"));
    }

    private static List<Set<String>> listExclusions(AgentTable agents, long nowNs) {
        return agents.listMachines(nowNs).stream()
                .map(AgentTable.Machine::excludedRunIds)
                .toList();
    }
}
