package dev.effectcert.lab.control;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.transport.Address;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps new tasks off the agents that respond, and report a fault. Thread-safe. */
final class AgentHealth {
    private static final AgentCapacity NO_CAPACITY = new AgentCapacity(0, 0, 0, 0);

    private final Set<Address> faultyAgents = ConcurrentHashMap.newKeySet();

    void recordHealth(Address agent, boolean isHealthy) {
        if (isHealthy) {
            faultyAgents.remove(agent);
        } else {
            faultyAgents.add(agent);
        }
    }

    AgentCapacity limitCapacity(Address agent, AgentCapacity offered) {
        return faultyAgents.contains(agent) ? NO_CAPACITY : offered;
    }
}
