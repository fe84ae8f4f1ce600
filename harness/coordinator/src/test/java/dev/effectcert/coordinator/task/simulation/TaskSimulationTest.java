package dev.effectcert.coordinator.task.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.verdict.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The system properties {@code simulation.seeds}, {@code .firstSeed}, {@code .agents} and {@code .runs} enlarge the first test. */
class TaskSimulationTest {
    private static final long SECOND_NS = World.SECOND_NS;
    private static final int AGENT_COUNT = 4;
    private static final int RUN_COUNT = 3;
    private static final Set<Fault> FAULTS_THAT_LOSE_NO_TASK = Set.of(
            Fault.CRASH_COORDINATOR,
            Fault.PAUSE_COORDINATOR,
            Fault.CUT_COORDINATOR_FROM_REGISTRY,
            Fault.CUT_COORDINATOR_FROM_WITNESS,
            Fault.PAUSE_REGISTRY,
            Fault.DRAIN_AGENT);

    @Test
    void shouldKeepEveryPropertyUnderRandomFaults() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        Map<String, Long> totals = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("simulation.seeds", 200); seed++) {
            Simulation simulation = createFaultyLab(
                    seed,
                    Integer.getInteger("simulation.agents", AGENT_COUNT),
                    Integer.getInteger("simulation.runs", RUN_COUNT),
                    null);

            assertThat(simulation.runToEnd()).as("seed %d", seed).isEmpty();

            simulation
                    .registry
                    .runs
                    .values()
                    .forEach(run -> totals.merge(
                            run.outcome().getCode()
                                    + (Simulation.CANCELLATION.equals(run.abortCause()) ? " after a cancellation" : ""),
                            1L,
                            Long::sum));
            simulation
                    .listTasks()
                    .forEach(task ->
                            totals.merge(task.hasCompleteSeal() ? "sealed tasks" : "lost tasks", 1L, Long::sum));
            totals.merge("moved workflows", simulation.world.movedWorkflowCount, Long::sum);
            totals.merge(
                    "tasks with a service agent",
                    simulation.listTasks().stream()
                            .filter(TaskRecord::hasServiceAgent)
                            .count(),
                    Long::sum);
            totals.merge("epochs", simulation.registry.epoch, Long::sum);
            totals.merge("writes", simulation.registry.writeCount, Long::sum);
            totals.merge("simulated seconds", simulation.world.nowNs / SECOND_NS, Long::sum);
        }
        System.out.println(totals);
        assertThat(totals).containsKeys("pass", "fail", "blocked", "lost tasks");
        assertThat(totals.get("moved workflows")).isPositive();
        assertThat(totals.get("tasks with a service agent")).isPositive();
    }

    @Test
    void shouldKeepEveryPropertyBehindALabsQueue() {
        for (long seed = 0; seed < 40; seed++) {
            Simulation simulation = new Simulation(seed, AGENT_COUNT, null);
            SimulatedQueue queue = new SimulatedQueue(simulation);
            for (int index = 0; index < 2 * RUN_COUNT; index++) {
                queue.addRun(
                        SimulatedEngine.drawEngine(simulation.world, "run-" + index, AGENT_COUNT - 1, AGENT_COUNT),
                        "team-" + index % 2,
                        simulation.world.drawDurationNs(0, 20));
            }
            simulation.addRandomFaults(3 * AGENT_COUNT, 120);

            assertThat(simulation.runToEnd()).as("seed %d", seed).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void shouldDetectMutation(Mutation mutation) {
        assertThat(LongStream.range(0, 300)
                        .anyMatch(seed -> createFaultyLab(seed, AGENT_COUNT, RUN_COUNT, mutation)
                                .runToEnd()
                                .containsKey(mutation.property)))
                .isTrue();
    }

    @Test
    void shouldRepeatEveryWriteForTheSameSeed() {
        List<Long> hashes = Stream.of(1, 1, 2)
                .map(seed -> {
                    Simulation simulation = createFaultyLab(seed, AGENT_COUNT, RUN_COUNT, null);
                    simulation.runToEnd();
                    return simulation.registry.historyHash;
                })
                .toList();

        assertThat(hashes.get(0)).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
    }

    @ParameterizedTest
    @EnumSource
    void shouldChangeNoOutcomeAfterOneFaultAtAnyTime(Fault fault) {
        for (int second = 0; second < 80; second += 4) {
            Simulation simulation = new Simulation(second, AGENT_COUNT, null);
            simulation.addRandomRuns(2, 2, 3);
            simulation.addFault(fault, second * SECOND_NS, 30 * SECOND_NS);

            assertThat(simulation.runToEnd()).as("fault at %d s", second).isEmpty();
            simulation.engines.forEach((runId, engine) ->
                    assertThat(simulation.registry.runs.get(runId).outcome()).isEqualTo(engine.kind().outcome));
            if (FAULTS_THAT_LOSE_NO_TASK.contains(fault)) {
                assertThat(simulation.listTasks()).as("fault at %d s", second).allMatch(TaskRecord::hasCompleteSeal);
            }
        }
    }

    @Test
    void shouldChangeNoOutcomeIfOneAgentKeepsRestarting() {
        Simulation simulation = new Simulation(1, 2, null);
        simulation.addRun(createCorrectEngine("only", 1, 10), "red", 5 * SECOND_NS);
        SimulatedAgent crashing = simulation.agents.get("agent-0");
        for (int second = 4; second < 300; second += 4) {
            simulation.world.scheduleAction(second * SECOND_NS, () -> {
                crashing.killProcess();
                crashing.startProcess("agent-0");
            });
        }

        assertThat(simulation.runToEnd()).isEmpty();
        assertThat(simulation.registry.runs.get("only").outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldRevokeNoLeaseAfterAPauseOfTheOnlyCoordinator() {
        Simulation simulation = new Simulation(1, AGENT_COUNT, null);
        simulation.coordinators.getLast().process.isAlive = false;
        simulation.addRun(createCorrectEngine("only", 2, 10), "red", 0);
        simulation.addFault(Fault.PAUSE_COORDINATOR, 8 * SECOND_NS, 120 * SECOND_NS);

        assertThat(simulation.runToEnd()).isEmpty();
        assertThat(simulation.registry.epoch).isOne();
        assertThat(simulation.listTasks()).allMatch(TaskRecord::hasCompleteSeal);
    }

    @Test
    void shouldNotLetSmallMainWorkOvertakeOneThatWaitsForMachines() {
        Simulation simulation = new Simulation(1, 2, null);
        for (int index = 0; index < 20; index++) {
            simulation.addRun(createCorrectEngine("small-" + index, 1, 0), "team-" + index, 3 * SECOND_NS * index);
        }
        simulation.addRun(createCorrectEngine("wide", 2, 0), "wide", 8 * SECOND_NS);

        while (simulation.registry.getTasks("wide").isEmpty()) {
            assertThat(simulation.listTasks())
                    .allMatch(task -> task.id().runId().matches("small-[0-2]"));
            assertThat(simulation.world.nowNs).isLessThan(120 * SECOND_NS);
            simulation.world.runUntil(simulation.world.nowNs + SECOND_NS);
        }

        assertThat(simulation.registry.getTasks("wide").get(0).members()).hasSize(2);
    }

    @Test
    void shouldRunAllCellWorkOfOneMachineInOneQuietWindow() {
        Simulation simulation = new Simulation(1, 1, null);
        simulation.addRun(createCorrectEngine("only", 1, 20), "red", 0);

        assertThat(simulation.runToEnd()).isEmpty();
        assertThat(simulation.listTasks()).hasSize(1 + SimulatedAgent.CAPACITY.slotCount());
    }

    @Test
    void shouldFinishALateTeamsRunBeforeMostOfAnotherTeamsBacklog() {
        Simulation simulation = new Simulation(1, 4, null);
        for (int index = 0; index < 8; index++) {
            simulation.addRun(createCorrectEngine("backlog-" + index, 1, 40), "red", index);
        }
        // It needs every machine, so it starves unless they are reserved.
        simulation.addRun(createCorrectEngine("late", 4, 10), "blue", 30 * SECOND_NS);

        while (!simulation.registry.runs.containsKey("late")
                || simulation.registry.runs.get("late").outcome() == null) {
            simulation.world.runUntil(simulation.world.nowNs + SECOND_NS);
            assertThat(simulation.registry.runs.values().stream().filter(run -> run.outcome() != null))
                    .hasSizeLessThanOrEqualTo(4);
        }
        assertThat(simulation.runToEnd()).isEmpty();
    }

    @Test
    void shouldShortenARunWithAgentsThatJoinAfterItsStart() {
        List<Long> durationsNs = Stream.of(0, 7)
                .map(joiningCount -> {
                    Simulation simulation = new Simulation(1, 1, null);
                    simulation.addRun(createCorrectEngine("only", 1, 100), "red", 0);
                    IntStream.range(0, joiningCount)
                            .forEach(_ -> simulation.world.scheduleAction(10 * SECOND_NS, simulation::addAgent));
                    assertThat(simulation.runToEnd()).isEmpty();
                    return simulation.registry.lastPublicationNs;
                })
                .toList();

        assertThat(durationsNs.getLast()).isLessThan(durationsNs.getFirst() / 3);
    }

    private static SimulatedEngine createCorrectEngine(String runId, int machineCount, int batchesPerTrace) {
        return new SimulatedEngine(runId, SimulatedEngine.Kind.CORRECT, machineCount, batchesPerTrace, "");
    }

    private static Simulation createFaultyLab(long seed, int agentCount, int runCount, Mutation mutation) {
        Simulation simulation = new Simulation(seed, agentCount, mutation);
        simulation.addRandomRuns(runCount, Math.min(8, agentCount - 1), agentCount);
        simulation.addRandomFaults(3 * agentCount, 120);
        if (seed % 3 == 0) {
            simulation.addCancellation("run-0", simulation.world.drawDurationNs(10, 100));
        }
        return simulation;
    }
}
