package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.task.TaskRunner;
import java.util.ArrayList;
import java.util.List;
import org.yaml.snakeyaml.nodes.Node;

/** A machine that runs the production {@link TaskRunner}. */
final class SimulatedAgent {
    static final AgentCapacity CAPACITY = new AgentCapacity(2, 6, 1, 1);

    final List<SimulatedDeployment> deployments = new ArrayList<>();
    World.Node process;
    TaskRunner runner;
    SimulatedMachine machine;
    boolean hasBrokenDisk;
    boolean isLeaving;
    private final Simulation simulation;
    private long incarnation;

    SimulatedAgent(Simulation simulation, String name) {
        this.simulation = simulation;
        startProcess(name);
    }

    void killProcess() {
        process.isAlive = false;
        deployments.clear();
    }

    void startProcess(String name) {
        process = simulation.world.new Node(name);
        incarnation += simulation.world.mutation == Mutation.INCARNATION_REUSED ? 0 : 1;
        machine = new SimulatedMachine(deployments);
        runner = new TaskRunner(incarnation, this::measureCapacity, order -> {
            SimulatedDeployment deployment = new SimulatedDeployment(simulation, this, order);
            deployments.add(deployment);
            return deployment;
        });
        process.scheduleAction(0, this::announceAgent);
    }

    private AgentCapacity measureCapacity() {
        if (isLeaving) {
            return new AgentCapacity(0, 0);
        }
        return simulation.modelsProcessors ? machine.measureCapacity() : CAPACITY;
    }

    private void announceAgent() {
        for (SimulatedCoordinator coordinator : simulation.coordinators) {
            String name = process.name;
            simulation.world.sendMessage(process, coordinator.process, () -> coordinator.addAgent(name));
        }
        process.scheduleAction(2 * World.SECOND_NS, this::announceAgent);
    }
}
