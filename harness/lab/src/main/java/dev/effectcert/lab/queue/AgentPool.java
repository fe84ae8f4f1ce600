package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunSizes;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.lab.api.Capacity;
import dev.effectcert.transport.Address;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The capacity of the healthy agents. Immutable. */
public record AgentPool(List<Agent> agents) {
    private static final int MAX_CELL_AGENTS = 8;

    public record Agent(String name, Address address, int coreCount, Capacity total, Capacity used) {
        Capacity getFree() {
            return total.minus(used);
        }
    }

    /** Places the run on the fewest agents that have room for it, preferring those with the most free hosts. */
    public Optional<Allocation> allocateRun(RunSpec spec) {
        List<Agent> candidates = agents.stream()
                .filter(agent -> agent.getFree().runs() > 0)
                .sorted(Comparator.comparingInt((Agent agent) -> agent.getFree().hosts())
                        .reversed())
                .toList();
        return IntStream.rangeClosed(
                        1, Math.min(candidates.size(), spec.groupSizes().size()))
                .mapToObj(agentCount -> allocateOn(candidates.subList(0, agentCount), spec))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** Adds some of the agents whose {@code maxHosts} is 0, the least used first. A run with experiments waits for none of them. */
    public Allocation addCellAgents(Allocation allocation) {
        Stream<Allocation.Share> shares = agents.stream()
                .filter(agent -> agent.total().hosts() == 0 && agent.getFree().runs() > 0)
                .sorted(Comparator.comparingInt(agent -> agent.used().runs()))
                .limit(MAX_CELL_AGENTS)
                .map(agent -> new Allocation.Share(agent.name, agent.address, 0));
        return new Allocation(
                allocation.startedAt(),
                Stream.concat(allocation.shares().stream(), shares).toList(),
                allocation.laneCount());
    }

    public boolean fitsWhenIdle(RunSpec spec) {
        return withAllocations(List.of()).allocateRun(spec).isPresent();
    }

    /** Returns the pool as it would be if only {@code allocations} used it. */
    AgentPool withAllocations(List<Allocation> allocations) {
        Map<String, Capacity> usageByAgent = allocations.stream()
                .flatMap(allocation -> allocation.shares().stream())
                .collect(Collectors.toMap(
                        Allocation.Share::agent, share -> new Capacity(share.hosts(), 1), Capacity::plus));
        return new AgentPool(agents.stream()
                .map(agent -> new Agent(
                        agent.name,
                        agent.address,
                        agent.coreCount,
                        agent.total,
                        usageByAgent.getOrDefault(agent.name, Capacity.ZERO)))
                .toList());
    }

    /** Is empty if the run fits the idle agents. */
    public Optional<String> describeShortage(RunSpec spec) {
        return fitsWhenIdle(spec)
                ? Optional.empty()
                : Optional.of(
                        "%s hosts in groups of up to %s do not fit the lab's healthy agents, whose maxHosts are %s"
                                .formatted(
                                        spec.submission().hosts(),
                                        Collections.max(spec.groupSizes()),
                                        agents.stream()
                                                .map(agent -> agent.total().hosts())
                                                .toList()));
    }

    private static Optional<Allocation> allocateOn(List<Agent> selected, RunSpec spec) {
        int[] hostCounts = new int[selected.size()];
        for (int group = 0; group < spec.groupSizes().size(); group++) {
            hostCounts[RunDescription.selectAgent(group, selected.size())] +=
                    spec.groupSizes().get(group);
        }
        List<Allocation.Share> shares = new ArrayList<>();
        for (Agent agent : selected) {
            int hostCount = hostCounts[shares.size()];
            if (hostCount > agent.getFree().hosts()) {
                return Optional.empty();
            }
            shares.add(new Allocation.Share(agent.name, agent.address, hostCount));
        }
        int coreCount = selected.stream().mapToInt(Agent::coreCount).min().orElseThrow();
        return Optional.of(new Allocation(
                Instant.now(),
                shares,
                RunSizes.chooseLaneCount(spec.submission().steps(), coreCount)));
    }
}
