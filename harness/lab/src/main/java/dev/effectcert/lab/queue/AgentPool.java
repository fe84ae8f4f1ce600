package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunSizes;
import dev.effectcert.coordinator.task.HostPlacement;
import dev.effectcert.lab.api.Capacity;
import dev.effectcert.transport.Address;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the healthy agents offer to main work, which decides when a run leaves the queue. Immutable. */
public record AgentPool(List<Agent> agents) {

    public record Agent(String name, Address address, int coreCount, Capacity total, Capacity used) {
        Capacity getFree() {
            return total.minus(used);
        }
    }

    /** Places the run on the fewest agents that have room for it, preferring those with the most free hosts. */
    public Optional<Allocation> allocateRun(RunSpec spec) {
        return HostPlacement.selectMachines(
                        spec.groupSizes(),
                        1,
                        agents.stream()
                                .filter(agent -> agent.getFree().runs() > 0)
                                .toList(),
                        agent -> agent.getFree().hosts())
                .map(selected -> allocateOn(selected, spec));
    }

    /** Is at least 1, since an estimate also needs a machine while no agent is healthy. */
    public int countCores() {
        return Math.max(1, agents.stream().mapToInt(Agent::coreCount).sum());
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

    private static Allocation allocateOn(List<Agent> selected, RunSpec spec) {
        List<Allocation.Share> shares = new ArrayList<>();
        for (Agent agent : selected) {
            int hostCount = HostPlacement.countHosts(
                    spec.groupSizes(), shares.size(), selected.size(), /* hasServiceAgent= */ false);
            shares.add(new Allocation.Share(agent.name, agent.address, hostCount));
        }
        int coreCount = selected.stream().mapToInt(Agent::coreCount).min().orElseThrow();
        return new Allocation(
                Instant.now(),
                shares,
                RunSizes.chooseLaneCount(spec.submission().steps(), coreCount));
    }
}
