package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunDemandTest {
    private static final JobDurations DURATIONS = new JobDurations(0.5, 2, 4, 20, 20, 4, 4, 4, Map.of(), 300);

    private static final Experiment CRASH = createExperiment(Precondition.NONE, ActionKind.CRASH_HOST);
    private static final WorkItem SLOW_STEP = createItem(createExperiment(Precondition.NONE, ActionKind.HOLD_STEP));

    @ParameterizedTest
    @CsvSource({"1000, 2, true", "1000, 3, false", "0, 11, true", "0, 12, false"})
    void shouldAddSpecialCellsSoThatTheyEndWithTheOrdinaryOnes(
            int ordinaryItemCount, int specialCellCount, boolean isAllowed) {
        WorkItem special = createItem(CRASH.withPowerLoss());
        RunDemand demand = createDemand(Stream.concat(
                        Collections.nCopies(24, special).stream(),
                        Collections.nCopies(ordinaryItemCount, createItem(CRASH)).stream())
                .toList());
        demand.addOpenCells(createItem(CRASH), 100);
        demand.addOpenCells(special, specialCellCount);

        assertThat(demand.allowsNewCell(special, /* hasRoom= */ true)).isEqualTo(isAllowed);
    }

    @Test
    void shouldQueueABatchWithASurvivedFaultAfterEveryCrash() {
        WorkItem pauses = createItem(
                createExperiment(Precondition.SETTLED_STEP, ActionKind.PAUSE_HOST),
                createExperiment(Precondition.NONE, ActionKind.PAUSE_HOST));
        List<WorkItem> crashes = Collections.nCopies(20, createItem(CRASH));

        assertThat(listOrder(Stream.concat(Stream.of(pauses), crashes.stream()).toList(), 1))
                .endsWith(pauses);
    }

    @Test
    void shouldQueueTracesThenEarlierFindingsAndSpecialCellsAndThenTheLongestItems() {
        Experiment settledCrash = createExperiment(Precondition.SETTLED_STEP, ActionKind.CRASH_HOST);
        List<WorkItem> expectedOrder = List.of(
                new WorkItem("trace", 0, new Job(CRASH, /* traced= */ true, /* required= */ true)),
                createItem(settledCrash.withPowerLoss()),
                new WorkItem(
                        "finding",
                        0,
                        new Job(CRASH, /* traced= */ false, /* required= */ true, /* prioritized= */ true)),
                createItem(
                        new Experiment(new WorkflowShape(200, false, 0, 1, 0), Precondition.NONE, CRASH.injections())),
                createItem(CRASH, settledCrash),
                createItem(settledCrash),
                createItem(CRASH));

        assertThat(listOrder(expectedOrder.reversed(), 1)).isEqualTo(expectedOrder);
    }

    /** The slow step takes up to 22.9 s, and each of the 100 crashes 6.5 s. */
    @ParameterizedTest
    @CsvSource({"29, 100", "30, 0"})
    void shouldQueueASurvivedFaultFirstOnceItLastsAsLongAsTheWorkOfEachCell(int cellCount, int expectedIndex) {
        List<WorkItem> items = Stream.concat(Collections.nCopies(100, createItem(CRASH)).stream(), Stream.of(SLOW_STEP))
                .toList();

        assertThat(listOrder(items, cellCount).indexOf(SLOW_STEP)).isEqualTo(expectedIndex);
    }

    @ParameterizedTest
    @CsvSource({"false, 3, true", "false, 4, false", "true, 1, true", "true, 2, false"})
    void shouldKeepCellsForTheItemsThatRestartHosts(boolean hasPendingTrace, int advancedCellCount, boolean isAllowed) {
        WorkItem crash = createItem(CRASH);
        RunDemand demand = createDemand(hasPendingTrace ? List.of(SLOW_STEP) : List.of(SLOW_STEP, crash));
        demand.addRunningItem(new WorkItem("running", 0, new Job(CRASH, hasPendingTrace, /* required= */ true)));
        demand.addOpenCells(crash, 8 - advancedCellCount);
        demand.addOpenCells(SLOW_STEP, advancedCellCount);

        assertThat(demand.fitsCell(SLOW_STEP, crash, /* hasRoom= */ false)).isEqualTo(isAllowed);
        assertThat(demand.needsNewCell(SLOW_STEP)).isEqualTo(isAllowed);
        assertThat(demand.fitsCell(SLOW_STEP, SLOW_STEP, /* hasRoom= */ false)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, false, true", "0, true, false", "1, false, false"})
    void shouldEraseASurvivedFaultOnlyIfTheRunCanHaveNoOtherCell(
            int otherCellCount, boolean hasRoom, boolean isAllowed) {
        WorkItem crash = createItem(CRASH);
        RunDemand demand = createDemand(List.of(crash));
        demand.addOpenCells(SLOW_STEP, 1);
        demand.addOpenCells(crash, otherCellCount);

        assertThat(demand.fitsCell(crash, SLOW_STEP, hasRoom)).isEqualTo(isAllowed);
    }

    /** The 100 crashes take 654 s, and a cell's quiet time is 300 s. */
    @ParameterizedTest
    @CsvSource({"1, 99, true", "2, 8, true", "2, 9, false", "10, 4, true", "10, 5, false"})
    void shouldAddACellBesideOtherRunsOnlyForEnoughWork(int runCount, int workingCellCount, boolean isNeeded) {
        WorkItem crash = createItem(CRASH);
        RunDemand demand = createDemand(Collections.nCopies(100, crash));
        demand.addOpenCells(crash, 200);
        Collections.nCopies(workingCellCount, crash).forEach(demand::addRunningItem);
        demand.planOrder(runCount);

        assertThat(demand.needsNewCell(crash)).isEqualTo(isNeeded);
        assertThat(demand.needsNewCell(
                        new WorkItem("trace", 0, new Job(CRASH, /* traced= */ true, /* required= */ true))))
                .isTrue();
    }

    /** The queue begins a round every 8.8 s. Alone, the slow crashes would do so every 22.5 s, and the others every 6.5 s. */
    @Test
    void shouldMixTheLongestAndTheShortestItemsAtTheMeanRateOfRounds() {
        WorkItem crash = createItem(CRASH);
        WorkItem slowCrash = createItem(CRASH.withInjections(
                List.of(new Injection(Point.COMPLETION, ActionKind.CRASH_HOST, Release.RECOVERY_DEADLINE))));
        RunDemand demand = createDemand(
                Stream.concat(Collections.nCopies(600, crash).stream(), Collections.nCopies(100, slowCrash).stream())
                        .toList());
        demand.planOrder(1);

        List<WorkItem> placed = new ArrayList<>();
        while (placed.size() < 100) {
            placed.add(demand.pollItem().orElseThrow());
            demand.recordPlacement(placed.getLast());
        }

        assertThat(placed).startsWith(slowCrash);
        // That is their share of the queued work.
        assertThat(Collections.frequency(placed, slowCrash)).isBetween(36, 38);
    }

    private static List<WorkItem> listOrder(List<WorkItem> items, int cellCount) {
        RunDemand demand = createDemand(items);
        demand.addOpenCells(createItem(CRASH), cellCount);
        demand.planOrder(1);
        return Stream.generate(demand::pollItem)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    private static RunDemand createDemand(List<WorkItem> items) {
        ScheduledRun run = new ScheduledRun(
                "run", "red", Instant.EPOCH, items, List.of(), ScheduledRun.LoadPolicy.EXCLUSIVE, Duration.ZERO);
        return new RunDemand(run, items, new ItemDurations(DURATIONS));
    }

    private static WorkItem createItem(Experiment... experiments) {
        List<Job> jobs = Stream.of(experiments)
                .map(experiment -> new Job(experiment, /* traced= */ false, /* required= */ true))
                .toList();
        return WorkItems.fromBatches(List.of(jobs)).getFirst();
    }

    private static Experiment createExperiment(Precondition precondition, ActionKind action) {
        return new Experiment(
                WorkflowShape.TWO_STEPS,
                precondition,
                List.of(new Injection(Point.atStep(Point.Kind.GATE, 1), action, Release.SUCCESSOR_AT_GATE)));
    }
}
