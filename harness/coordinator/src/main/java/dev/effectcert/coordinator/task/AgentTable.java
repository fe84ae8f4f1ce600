package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.protocol.config.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The agents that have joined, and how long each has been silent. Confined to one thread. */
public final class AgentTable {
    private static final int MAX_BACKOFF_SHIFT = 6;

    // An agent that has been silent for longer may be lost, and a task on it would wait for its lease to end.
    private static final long MAX_REPLY_AGE_NS = Duration.ofSeconds(2).toNanos();

    /** An agent that takes tasks while it {@code isResponding}, except those of {@code excludedRunIds}. */
    public record Machine(
            TaskMember member,
            AgentCapacity capacity,
            boolean isResponding,
            Set<String> excludedRunIds,
            Map<String, Integer> failureCountsByRun) {
        Machine withoutSpareHosts() {
            return new Machine(member, capacity.withoutSpareHosts(), isResponding, excludedRunIds, failureCountsByRun);
        }

        Capacity getMainCapacity() {
            return new Capacity(capacity.maxHostCount(), capacity.maxMainTaskCount());
        }
    }

    private record Backoff(int failureCount, long endNs) {}

    private static final class AgentEntry {
        @Nullable
        SyncReply reply;

        long lastContactNs;
        boolean hasFailedCall;

        AgentEntry(long nowNs) {
            lastContactNs = nowNs;
        }
    }

    private final long leaseTimeoutNs;
    private final Map<String, AgentEntry> entries = new TreeMap<>();

    // By agent and then by run. They outlast an agent's removal, since it may join again.
    private final Map<String, Map<String, Backoff>> backoffsByAgent = new HashMap<>();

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
        if (entry == null || (entry.reply != null && entry.reply.sequence() > reply.sequence())) {
            return false;
        }
        entry.reply = reply;
        entry.lastContactNs = nowNs;
        entry.hasFailedCall = false;
        return true;
    }

    void recordFailedCall(String agent) {
        AgentEntry entry = entries.get(agent);
        if (entry != null) {
            entry.hasFailedCall = true;
        }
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

    /**
     * An agent that fails or loses its tasks is always the emptiest, so without a backoff it would use up every item's attempts. The cause may
     * be the run, so the backoff applies to no other.
     */
    void recordFailure(String agent, String runId, long nowNs) {
        Map<String, Backoff> backoffs = getBackoffs(agent);
        Backoff last = backoffs.getOrDefault(runId, new Backoff(0, nowNs));
        if (nowNs >= last.endNs()) {
            long durationNs = leaseTimeoutNs << Math.min(last.failureCount(), MAX_BACKOFF_SHIFT);
            backoffs.put(runId, new Backoff(last.failureCount() + 1, nowNs + durationNs));
        }
    }

    void recordSeal(String agent, String runId) {
        getBackoffs(agent).computeIfPresent(runId, (_, last) -> new Backoff(0, last.endNs()));
    }

    void retainBackoffs(Predicate<String> isRunUnfinished) {
        backoffsByAgent.values().forEach(backoffs -> backoffs.keySet().removeIf(isRunUnfinished.negate()));
    }

    private Map<String, Backoff> getBackoffs(String agent) {
        return backoffsByAgent.computeIfAbsent(agent, _ -> new HashMap<>());
    }

    /** Counts the agents whose first reply is still expected. */
    int countPendingAgents() {
        return (int) entries.entrySet().stream()
                .filter(entry -> entry.getValue().reply == null && !removedAgents.contains(entry.getKey()))
                .count();
    }

    /** A backoff leaves an agent out only while another can take cells. {@link MainPlacer} checks the same for main work. */
    List<Machine> listMachines(long nowNs) {
        List<Machine> machines = new ArrayList<>();

        entries.forEach((agent, entry) -> {
            SyncReply reply = entry.reply;
            if (reply != null && reply.capacity().slotCount() > 0) {
                Set<String> excludedRunIds = new HashSet<>(getBackoffs(agent).keySet());
                excludedRunIds.removeIf(runId -> nowNs
                        >= Objects.requireNonNull(getBackoffs(agent).get(runId)).endNs());
                machines.add(new Machine(
                        new TaskMember(agent, reply.incarnation()),
                        reply.capacity(),
                        !entry.hasFailedCall && nowNs - entry.lastContactNs <= MAX_REPLY_AGE_NS,
                        excludedRunIds,
                        getBackoffs(agent).entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey, run -> run.getValue().failureCount()))));
            }
        });
        machines.stream().findFirst().stream()
                .flatMap(first -> List.copyOf(first.excludedRunIds()).stream())
                .filter(runId -> machines.stream()
                        .allMatch(machine -> machine.excludedRunIds().contains(runId)))
                .forEach(runId ->
                        machines.forEach(machine -> machine.excludedRunIds().remove(runId)));
        return machines;
    }
}
