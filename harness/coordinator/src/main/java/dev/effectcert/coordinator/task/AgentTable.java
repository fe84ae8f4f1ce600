package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    private final Set<String> removedAgents = new HashSet<>();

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

    void retainAgents(Set<String> agents) {
        entries.keySet().retainAll(agents);
    }

    void removeSilentAgents(long nowNs) {
        entries.forEach((agent, entry) -> {
            if (nowNs - entry.lastContactNs > leaseTimeoutNs) {
                removedAgents.add(agent);
            }
        });
        entries.values().removeIf(entry -> nowNs - entry.lastContactNs > leaseTimeoutNs);
    }

    /** Is empty unless {@code member} has been removed or has restarted. */
    Optional<String> describeLoss(TaskMember member) {
        AgentEntry entry = entries.get(member.agent());
        if (entry == null) {
            return Optional.of("agent %s did not answer within %s"
                    .formatted(member.agent(), Durations.format(Duration.ofNanos(leaseTimeoutNs))));
        }
        return entry.reply != null && entry.reply.incarnation() != member.incarnation()
                ? Optional.of("agent " + member.agent() + " restarted")
                : Optional.empty();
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

    /** Counts the agents whose first reply is still expected. */
    int countPendingAgents() {
        return (int) entries.entrySet().stream()
                .filter(entry -> entry.getValue().reply == null && !removedAgents.contains(entry.getKey()))
                .count();
    }

    /** A backoff leaves an agent out only while another can take its work. */
    List<Machine> listMachines(long nowNs) {
        List<Machine> machines = new ArrayList<>();
        List<Machine> failedMachines = new ArrayList<>();
        entries.forEach((agent, entry) -> {
            SyncReply reply = entry.reply;
            if (reply != null && reply.capacity().slotCount() > 0) {
                (nowNs >= entry.backoffEndNs ? machines : failedMachines)
                        .add(new Machine(new TaskMember(agent, reply.incarnation()), reply.capacity()));
            }
        });
        return machines.isEmpty() ? failedMachines : machines;
    }
}
