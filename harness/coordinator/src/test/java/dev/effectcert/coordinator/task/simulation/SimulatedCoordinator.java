package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.coordinator.task.TaskLoop;
import dev.effectcert.coordinator.task.TaskPorts;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamSeal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.yaml.snakeyaml.nodes.Node;

/** A coordinator that runs the production {@link TaskLoop}. Once deposed, it continues until a write is refused. */
final class SimulatedCoordinator {
    World.Node process;
    /** Null for a standby. */
    TaskLoop loop;

    long epoch;
    private final Simulation simulation;
    private final World world;
    private final SimulatedRegistry registry;

    SimulatedCoordinator(Simulation simulation, String name) {
        this.simulation = simulation;
        world = simulation.world;
        registry = simulation.registry;
        startProcess(name);
    }

    void startProcess(String name) {
        process = world.new Node(name);
        loop = null;
        process.scheduleAction(world.drawDurationNs(0, 1), this::maintainLease);
    }

    void addAgent(String agent) {
        if (loop != null) {
            loop.addAgent(agent);
        }
    }

    private void maintainLease() {
        if (loop == null) {
            var _ = world.callProcess(process, registry.process, registry::acquireEpoch)
                    .thenAccept(this::startLoop)
                    .whenComplete((_, _) -> process.scheduleAction(World.SECOND_NS, this::maintainLease));
        } else {
            long heldEpoch = epoch;
            world.sendMessage(process, registry.process, () -> registry.renewEpoch(heldEpoch));
            process.scheduleAction(World.SECOND_NS, this::maintainLease);
        }
    }

    private void startLoop(SimulatedRegistry.Tenure tenure) {
        epoch = tenure.epoch();
        loop = new TaskLoop(
                epoch, tenure.stored(), simulation.scaleTimeout(Simulation.LEASE_TIMEOUT), new Ports(epoch));
        var _ = loop.startLoop().whenComplete((_, failure) -> {
            Throwable cause = failure.getCause();
            world.checkProperty(
                    Property.LIVENESS, cause instanceof CancellationException, process.name, "threw " + cause);
            loop = null;
        });
    }

    private final class Ports implements TaskPorts {
        private final World.Node caller = process;
        private final long writerEpoch;
        private final Set<List<Object>> seenStages = new HashSet<>();

        Ports(long writerEpoch) {
            this.writerEpoch = writerEpoch;
        }

        @Override
        public long getNanoTime() {
            return world.nowNs;
        }

        @Override
        public void scheduleStep(Duration delay, Runnable step) {
            // A busy coordinator steps this slowly, and it keeps the simulation fast.
            caller.scheduleAction(Math.max(delay.toNanos(), World.SECOND_NS / 4), step);
        }

        @Override
        public CompletableFuture<?> storeRecords(Records records) {
            return CompletableFuture.allOf(Stream.concat(
                            records.runs().stream().map(run -> callRegistry(() -> registry.putRun(writerEpoch, run))),
                            records.tasks().stream()
                                    .map(task -> callRegistry(() -> registry.putTask(writerEpoch, task))))
                    .toArray(CompletableFuture<?>[]::new));
        }

        /** One of many writes can be lost while the others arrive. */
        private CompletableFuture<Boolean> callRegistry(Supplier<Optional<Boolean>> write) {
            boolean isLost = world.isUnreliable && world.random.nextInt(200) == 0;
            return world.callProcess(caller, registry.process, isLost ? Optional::empty : write);
        }

        @Override
        public CompletableFuture<SyncReply> syncAgent(String name, SyncRequest request) {
            SimulatedAgent agent = simulation.agents.get(name);
            return world.callProcess(caller, agent.process, () -> agent.runner.applyRequest(request))
                    .thenApply(reply -> {
                        disturbSeal(name, reply);
                        return reply;
                    });
        }

        /** A fault at a random time seldom falls between two steps of a seal. */
        private void disturbSeal(String agent, SyncReply reply) {
            for (TaskStatus status : reply.statuses()) {
                boolean isNew = status.stage() != TaskStatus.Stage.ACTIVE
                        && seenStages.add(List.of(agent, status.id(), status.stage(), status.activityCount()));
                if (isNew && world.isUnreliable && world.random.nextInt(4) == 0) {
                    boolean losesRequests = world.random.nextBoolean();
                    long durationNs = world.drawDurationNs(0.2, Simulation.LEASE_TIMEOUT.toSeconds() - 1.0);
                    world.cutLink(losesRequests ? caller.name : agent, losesRequests ? agent : caller.name, durationNs);
                }
            }
        }

        @Override
        public CompletableFuture<List<StreamSeal>> fenceStreams(TaskRecord task) {
            return world.callProcess(
                    caller, simulation.witness.process, () -> Optional.of(simulation.witness.fenceStreams(task)));
        }

        @Override
        public CompletableFuture<List<WorkResult>> judgeTask(TaskRecord task) {
            return world.callProcess(
                    caller, simulation.witness.process, () -> Optional.of(simulation.witness.judgeTask(task)));
        }
    }
}
