package dev.effectcert.coordinator.task.simulation;

import java.util.Collections;
import java.util.Comparator;

/** What can happen to the lab. Each fault but the loss of a machine ends by itself. */
enum Fault {
    CRASH_AGENT,
    /** The machine never returns, and a new one joins. */
    REPLACE_AGENT,
    PAUSE_AGENT,
    CUT_AGENT_FROM_COORDINATORS,
    CUT_AGENT_REPLIES,
    CUT_AGENT_FROM_WITNESS,
    BREAK_AGENT_DISK,
    DRAIN_AGENT,
    HANG_DEPLOYMENT,
    CRASH_COORDINATOR,
    PAUSE_COORDINATOR,
    CUT_COORDINATOR_FROM_REGISTRY,
    CUT_COORDINATOR_FROM_WITNESS,
    PAUSE_REGISTRY;

    void applyFault(Simulation simulation, long durationNs) {
        World world = simulation.world;
        SimulatedAgent agent = world.drawElement(simulation.agents.values().stream()
                .filter(candidate -> candidate.process.isAlive)
                .toList());
        SimulatedCoordinator coordinator =
                Collections.max(simulation.coordinators, Comparator.comparingLong(candidate -> candidate.epoch));
        String agentName = agent.process.name;
        String coordinatorName = coordinator.process.name;
        switch (this) {
            case CRASH_AGENT -> {
                agent.killProcess();
                // A restart is often quicker than the lease.
                world.scheduleAction(durationNs / 4, () -> agent.startProcess(agentName));
            }
            case REPLACE_AGENT -> {
                agent.killProcess();
                world.scheduleAction(durationNs / 4, simulation::addAgent);
            }
            case PAUSE_AGENT -> agent.process.pauseEndNs = world.nowNs + durationNs;
            case CUT_AGENT_FROM_COORDINATORS ->
                simulation.coordinators.forEach(other -> world.cutLink(other.process.name, agentName, durationNs));
            case CUT_AGENT_REPLIES -> world.cutLink(agentName, coordinatorName, durationNs);
            case CUT_AGENT_FROM_WITNESS -> world.cutLink(agentName, "witness", durationNs);
            case BREAK_AGENT_DISK -> {
                agent.hasBrokenDisk = true;
                world.scheduleAction(durationNs, () -> agent.hasBrokenDisk = false);
            }
            case DRAIN_AGENT -> {
                agent.isLeaving = true;
                world.scheduleAction(durationNs, () -> agent.isLeaving = false);
            }
            case HANG_DEPLOYMENT -> agent.deployments.stream().findFirst().ifPresent(hung -> hung.isHung = true);
            case CRASH_COORDINATOR -> {
                if (coordinator.process.isAlive) {
                    coordinator.process.isAlive = false;
                    world.scheduleAction(durationNs, () -> coordinator.startProcess(coordinatorName));
                }
            }
            case PAUSE_COORDINATOR -> coordinator.process.pauseEndNs = world.nowNs + durationNs;
            case CUT_COORDINATOR_FROM_REGISTRY -> world.cutLink(coordinatorName, "registry", durationNs);
            case CUT_COORDINATOR_FROM_WITNESS -> world.cutLink("witness", coordinatorName, durationNs);
            case PAUSE_REGISTRY -> simulation.registry.process.pauseEndNs = world.nowNs + durationNs;
        }
    }
}
