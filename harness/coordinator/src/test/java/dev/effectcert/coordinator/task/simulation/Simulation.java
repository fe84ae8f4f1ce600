package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskLoop;
import dev.effectcert.coordinator.task.TaskRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A lab whose production coordinators and task runners run on simulated time. A seed determines everything. */
final class Simulation {
    static final String CANCELLATION = "cancelled";
    static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration LONG_STALL_TIMEOUT = Duration.ofMinutes(20);
    private static final long RECOVERY_TIMEOUT_NS = 3600 * World.SECOND_NS;

    final World world;
    final SimulatedRegistry registry;
    final SimulatedWitness witness;
    final List<SimulatedCoordinator> coordinators = new ArrayList<>();
    final Map<String, SimulatedAgent> agents = new LinkedHashMap<>();
    final Map<String, SimulatedEngine> engines = new TreeMap<>();
    /** The runs whose defective item has had an undisturbed attempt. */
    final Set<String> exposedRunIds = new HashSet<>();

    /** Whether an agent's capacity follows from its {@link SimulatedMachine}. Otherwise it is fixed. */
    final boolean modelsProcessors;

    private long faultsEndNs;

    /** {@code mutation} may be null. */
    Simulation(long seed, int agentCount, Mutation mutation) {
        this(seed, agentCount, mutation, /* modelsProcessors= */ false);
    }

    Simulation(long seed, int agentCount, Mutation mutation, boolean modelsProcessors) {
        this.modelsProcessors = modelsProcessors;
        world = new World(seed, mutation);
        registry = new SimulatedRegistry(world);
        witness = new SimulatedWitness(world);
        IntStream.range(0, 2)
                .forEach(index -> coordinators.add(new SimulatedCoordinator(this, "coordinator-" + index)));
        IntStream.range(0, agentCount).forEach(_ -> addAgent());
    }

    void addAgent() {
        String name = "agent-" + agents.size();
        agents.put(name, new SimulatedAgent(this, name));
    }

    Duration scaleTimeout(Duration timeout) {
        return world.mutation == Mutation.LEASE_NEVER_EXPIRES ? Duration.ofDays(1) : timeout;
    }

    void addRandomRuns(int runCount, int maxMachineCount, int batchesPerTrace) {
        for (int index = 0; index < runCount; index++) {
            SimulatedEngine engine =
                    SimulatedEngine.drawEngine(world, "run-" + index, maxMachineCount, batchesPerTrace);
            addRun(engine, "team-" + world.random.nextInt(runCount), world.drawDurationNs(0, 20));
        }
    }

    void addRun(SimulatedEngine engine, String team, long delayNs) {
        engines.put(engine.runId(), engine);
        ScheduledRun run = new ScheduledRun(
                        engine.runId(),
                        team,
                        Instant.EPOCH.plusNanos(world.nowNs + delayNs),
                        engine.listInitialItems(),
                        engine.workload().groupSizes(),
                        engine.workload().loadPolicy(),
                        scaleTimeout(modelsProcessors ? LONG_STALL_TIMEOUT : STALL_TIMEOUT))
                .withServices(true);
        world.scheduleAction(delayNs, () -> submitUntilEnded(run));
    }

    /** Each epoch needs a submission of its own. */
    private void submitUntilEnded(ScheduledRun run) {
        if (registry.runs.getOrDefault(run.runId(), run).outcome() == null) {
            findActiveLoop().ifPresent(loop -> loop.submitRun(run, 0));
            world.scheduleAction(World.SECOND_NS, () -> submitUntilEnded(run));
        }
    }

    Optional<TaskLoop> findActiveLoop() {
        return coordinators.stream()
                .filter(coordinator -> coordinator.epoch == registry.epoch
                        && coordinator.process.isAlive
                        && coordinator.process.pauseEndNs < world.nowNs)
                .map(coordinator -> coordinator.loop)
                .filter(Objects::nonNull)
                .findFirst();
    }

    void addCancellation(String runId, long delayNs) {
        world.scheduleAction(
                delayNs,
                () -> findActiveLoop().ifPresent(loop -> {
                    var _ = loop.updateRun(runId, run -> run.withAbort(CANCELLATION))
                            .thenAccept(isAccepted -> {
                                if (isAccepted) {
                                    ScheduledRun stored = registry.runs.get(runId);
                                    world.checkProperty(
                                            Property.P5,
                                            stored != null && stored.isAborted(),
                                            runId,
                                            "has an acknowledged cancellation that is not stored");
                                }
                            });
                }));
    }

    void addFault(Fault fault, long delayNs, long durationNs) {
        faultsEndNs = Math.max(faultsEndNs, delayNs + durationNs);
        world.scheduleAction(delayNs, () -> {
            if (agents.values().stream().anyMatch(agent -> agent.process.isAlive)) {
                fault.applyFault(this, durationNs);
            }
        });
    }

    /** Each seed draws a subset of the kinds, since some defects show only if one kind is frequent. */
    void addRandomFaults(int faultCount, int periodSeconds) {
        List<Fault> kinds = Stream.generate(() -> world.drawElement(List.of(Fault.values())))
                .limit(1 + world.random.nextInt(8))
                .toList();
        for (int index = 0; index < faultCount; index++) {
            addFault(world.drawElement(kinds), world.drawDurationNs(0, periodSeconds), world.drawDurationNs(0.5, 25));
        }
        world.isUnreliable = true;
        world.scheduleAction(periodSeconds * World.SECOND_NS, () -> world.isUnreliable = false);
    }

    /** Runs until the lab is idle, and returns the first violation of each property. */
    Map<Property, String> runToEnd() {
        PlacementChecker checker = new PlacementChecker(world);
        long deadlineNs = faultsEndNs + RECOVERY_TIMEOUT_NS;
        while (world.nowNs < deadlineNs && !isIdle()) {
            world.runUntil(world.nowNs + World.SECOND_NS);
            findActiveLoop().ifPresent(loop -> checker.checkPlacement(loop.getSnapshot()));
        }
        world.checkProperty(Property.LIVENESS, isIdle(), "the lab", "has a run or a deployment left");
        for (ScheduledRun run : registry.runs.values()) {
            if (run.outcome() != null) {
                new VerdictChecker(this, run).checkVerdict();
            }
        }
        return world.violations;
    }

    private boolean isIdle() {
        return registry.runs.size() == engines.size()
                && registry.runs.values().stream().allMatch(run -> run.outcome() != null)
                && agents.values().stream().allMatch(agent -> agent.deployments.isEmpty());
    }

    List<TaskRecord> listTasks() {
        return engines.keySet().stream()
                .flatMap(runId -> registry.getTasks(runId).values().stream())
                .toList();
    }
}
