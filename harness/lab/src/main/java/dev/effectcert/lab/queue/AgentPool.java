package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.RunSizes;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.coordinator.task.MainPool;
import dev.effectcert.transport.Address;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The lab's agents as a {@link MainPool}. Immutable. */
public final class AgentPool {
    public record Agent(String name, Address address, int coreCount, MainPool.Machine machine) {
        /** Creates an idle agent. */
        public Agent(String name, Address address, int coreCount, Capacity total) {
            this(name, address, coreCount, new MainPool.Machine(address.toString(), total));
        }

        public Agent withUsage(Capacity largeUsage, Capacity smallUsage) {
            return new Agent(
                    name,
                    address,
                    coreCount,
                    new MainPool.Machine(machine.address(), machine.total(), largeUsage, smallUsage));
        }
    }

    public record Admission(RunSpec spec, Allocation allocation) {}

    private final List<Agent> agents;
    private final MainPool pool;

    public AgentPool(List<Agent> agents) {
        this.agents = List.copyOf(agents);
        pool = new MainPool(agents.stream().map(Agent::machine).toList());
    }

    /** Returns the run to admit now, with the fewest agents that have room for it. */
    public Optional<Admission> findNext(List<RunSpec> orderedQueue) {
        return pool.findNext(orderedQueue.stream().map(RunSpec::createRequest).toList())
                .map(next -> createAdmission(orderedQueue.get(next.queueIndex()), next.shares()));
    }

    /** Is at least 1, since an estimate also needs a machine while no agent is healthy. */
    public int countCores() {
        return Math.max(1, agents.stream().mapToInt(Agent::coreCount).sum());
    }

    /** Is empty if the groups fit the idle agents. */
    public Optional<String> describeShortage(List<Integer> groupSizes) {
        if (agents.isEmpty()) {
            return Optional.of("no agent is healthy");
        }
        return fitsWhenIdle(groupSizes)
                ? Optional.empty()
                : Optional.of(
                        "%s hosts in groups of up to %s do not fit the lab's healthy agents, whose maxHosts are %s"
                                .formatted(
                                        groupSizes.stream()
                                                .mapToInt(Integer::intValue)
                                                .sum(),
                                        Collections.max(groupSizes),
                                        agents.stream()
                                                .map(agent ->
                                                        agent.machine().total().hosts())
                                                .toList()));
    }

    boolean fitsWhenIdle(List<Integer> groupSizes) {
        return pool.fitsWhenIdle(groupSizes);
    }

    /** Returns the pool as it would be if only {@code admissions} used it. */
    AgentPool withAdmissions(List<Admission> admissions) {
        Map<String, Capacity> largeUsages = new HashMap<>();
        Map<String, Capacity> smallUsages = new HashMap<>();
        for (Admission admission : admissions) {
            Map<String, Capacity> usages = admission.spec().isSmall() ? smallUsages : largeUsages;
            for (Allocation.Share share : admission.allocation().shares()) {
                usages.merge(share.agent(), new Capacity(share.hosts(), 1), Capacity::plus);
            }
        }
        return new AgentPool(agents.stream()
                .map(agent -> agent.withUsage(
                        largeUsages.getOrDefault(agent.name(), Capacity.ZERO),
                        smallUsages.getOrDefault(agent.name(), Capacity.ZERO)))
                .toList());
    }

    private Admission createAdmission(RunSpec spec, List<MainPool.Share> shares) {
        Map<String, Agent> agentsByAddress = agents.stream()
                .collect(Collectors.toMap(agent -> agent.machine().address(), Function.identity()));
        Function<MainPool.Share, Agent> getAgent =
                share -> Objects.requireNonNull(agentsByAddress.get(share.address()));
        int coreCount =
                shares.stream().map(getAgent).mapToInt(Agent::coreCount).min().orElseThrow();
        return new Admission(
                spec,
                new Allocation(
                        Instant.now(),
                        shares.stream()
                                .map(share -> new Allocation.Share(
                                        getAgent.apply(share).name(),
                                        getAgent.apply(share).address(),
                                        share.hostCount()))
                                .toList(),
                        RunSizes.chooseLaneCount(spec.submission().steps(), coreCount)));
    }
}
