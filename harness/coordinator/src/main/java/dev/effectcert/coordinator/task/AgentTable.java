package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.TaskMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The agents that have joined, and how long each has been silent. Confined to one thread. */
final class AgentTable {
    private static final int MAX_BACKOFF_SHIFT = 6;

    /** An agent that can take tasks. */
    record Machine(TaskMember member, AgentCapacity capacity) {}

    private static final class AgentEntry {
        @Nullable
        SyncReply reply;

        long lastContactNs;
        int failureCount;
        long backoffEndNs;

        AgentEntry(long nowNs) {
            lastContactNs = nowNs;
        }
    }

    private final long leaseTimeoutNs;
    private final Map<String, AgentEntry> entries = new TreeMap<>();

    AgentTable(Duration leaseTimeout) {
        leaseTimeoutNs = leaseTimeout.toNanos();
    }

    /** Idempotent. Only a reply renews a lease, since the agent may be unable to receive. */
    void addAgent(String agent, long nowNs) {
        entries.computeIfAbsent(agent, _ -> new AgentEntry(nowNs));
    }

    List<String> listAgents() {
        return List.copyOf(entries.keySet());
    }

    /** Returns false for a reply that a later one has overtaken, or that follows the agent's removal. */
    boolean acceptReply(String agent, SyncReply reply, long nowNs) {
        AgentEntry entry = entries.get(agent);
        if (entry == null || (entry.reply != null && entry.reply.sequence() >= reply.sequence())) {
            return false;
        }
        entry.reply = reply;
        entry.lastContactNs = nowNs;
        return true;
    }

    void removeSilentAgents(long nowNs) {
        entries.values().removeIf(entry -> nowNs - entry.lastContactNs > leaseTimeoutNs);
    }

    /** Returns whether {@code member} has been removed or has restarted. */
    boolean isLost(TaskMember member) {
        AgentEntry entry = entries.get(member.agent());
        return entry == null || (entry.reply != null && entry.reply.incarnation() != member.incarnation());
    }

    /** An agent that fails its tasks is always the emptiest, so without a backoff it would use up every item's attempts. */
    void recordFailure(String agent, long nowNs) {
        AgentEntry entry = entries.get(agent);
        if (entry != null && nowNs >= entry.backoffEndNs) {
            entry.backoffEndNs = nowNs + (leaseTimeoutNs << Math.min(entry.failureCount++, MAX_BACKOFF_SHIFT));
        }
    }

    void recordSeal(String agent) {
        AgentEntry entry = entries.get(agent);
        if (entry != null) {
            entry.failureCount = 0;
        }
    }

    List<Machine> listMachines(long nowNs) {
        List<Machine> machines = new ArrayList<>();
        entries.forEach((agent, entry) -> {
            SyncReply reply = entry.reply;
            if (reply != null && reply.capacity().slotCount() > 0 && nowNs >= entry.backoffEndNs) {
                machines.add(new Machine(new TaskMember(agent, reply.incarnation()), reply.capacity()));
            }
        });
        return machines;
    }
}
