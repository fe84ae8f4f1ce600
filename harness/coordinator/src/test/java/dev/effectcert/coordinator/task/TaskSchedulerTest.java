package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobTier;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.WorkflowShape;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TaskSchedulerTest {
    private static final TaskMember AGENT = new TaskMember("agent", 1);
    private static final WorkItem MAIN = new WorkItem("main", 1);
    private static final Job CRASH = new Job(
            new Experiment(
                    WorkflowShape.TWO_STEPS,
                    Precondition.NONE,
                    List.of(new Injection(Point.COMPLETION, ActionKind.CRASH_HOST, Release.AT_ONCE))),
            false,
            true);
    /** A crash takes about 2 s, and a slow step 16 s. */
    private static final JobDurations DURATIONS = new JobDurations(0, 0, 0, 0, 14.3, 0, 0, 0, Map.of(), 0);

    private static final WorkReport REPORT = new WorkReport(false, false, List.of());

    private final TaskTable table = new TaskTable(new TaskPorts.Records(List.of(), List.of()));
    private AgentCapacity capacity = new AgentCapacity(4, 4, 8, 2);
    private int finishedPhaseCount;
    private boolean isResponding = true;

    @Test
    void shouldStartCellsOnlyAfterTheControlsOfTheMainWork() {
        addRun("run", "red", ScheduledRun.LoadPolicy.PAUSES_OWN_CELLS, MAIN);
        scheduleItems();
        finishedPhaseCount = Phase.SEQUENCE.indexOf(Phase.CONTROLS);
        scheduleItems();
        assertThat(countRunningCells("run")).isZero();

        finishedPhaseCount++;
        scheduleItems();

        assertThat(countRunningCells("run")).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"AFTER_CELLS, true, 4, true", "PAUSES_OWN_CELLS, false, 0, false", "EXCLUSIVE, false, 0, false"})
    void shouldSeparateTheLoadFromTheCellsAndKeepIdleOnes(
            ScheduledRun.LoadPolicy policy, boolean awaitsRunningItems, int nextItemCount, boolean awaitsQueuedItems) {
        addRun("run", "red", policy, MAIN);
        finishedPhaseCount = TaskDriver.LOAD_INDEX - 1;
        scheduleItems();
        TaskRecord main = table.listUnjudgedTasks().getFirst();
        finishedPhaseCount++;
        assertThat(scheduleItems().withholdsLoad(main)).isEqualTo(awaitsRunningItems);

        reportCellItems();

        assertThat(scheduleItems().withholdsLoad(main)).isEqualTo(awaitsQueuedItems);
        assertThat(countRunningCells("run")).isEqualTo(nextItemCount);
        assertThat(table.listUnjudgedTasks()).hasSize(5).allMatch(task -> task.state() == TaskRecord.State.WORKING);
    }

    @ParameterizedTest
    @CsvSource({"PAUSES_OWN_CELLS, 3", "EXCLUSIVE, 0"})
    void shouldFillTheRoomBesideALoadUnlessItIsExclusive(ScheduledRun.LoadPolicy policy, int expectedCellCount) {
        capacity = new AgentCapacity(4, 4, 8, 2, 3);
        addRun("run", "red", policy, MAIN);
        finishedPhaseCount = TaskDriver.LOAD_INDEX;

        scheduleItems();

        assertThat(countRunningCells("run")).isEqualTo(expectedCellCount);
    }

    @Test
    void shouldStartAFullSizeLoadBesideTheRunningItemsOfAnotherRun() {
        addRun("cells", "red", ScheduledRun.LoadPolicy.EXCLUSIVE);
        scheduleItems();
        addRun("load", "blue", ScheduledRun.LoadPolicy.EXCLUSIVE, MAIN);
        finishedPhaseCount = TaskDriver.LOAD_INDEX;

        TaskScheduler scheduler = scheduleItems();

        assertThat(countRunningCells("cells")).isEqualTo(4);
        assertThat(table.listUnjudgedTasks())
                .filteredOn(TaskRecord::hasMainWork)
                .singleElement()
                .matches(main -> !scheduler.withholdsLoad(main));
    }

    @ParameterizedTest
    @CsvSource({"0", "3"})
    void shouldFillTheRoomBesideTheHostsOfAFullSizeLoadButNotBesideItsServices(int slotCountBesideLoad) {
        capacity = new AgentCapacity(4, 4, 8, 2, slotCountBesideLoad);
        addRun("run", "red", ScheduledRun.LoadPolicy.EXCLUSIVE, new WorkItem("main", 2));
        List<AgentTable.Machine> machines = IntStream.range(0, 2)
                .mapToObj(index ->
                        new AgentTable.Machine(new TaskMember("agent-" + index, 1), capacity, true, Set.of(), Map.of()))
                .toList();
        var _ = table.takeChanges();

        new TaskScheduler(table, machines, 0, _ -> OptionalInt.of(TaskDriver.LOAD_INDEX)).scheduleItems();

        TaskMember hostMember = table.listUnjudgedTasks().getFirst().members().getLast();
        assertThat(listRunningCells())
                .hasSize(slotCountBesideLoad)
                .allMatch(cell -> cell.members().equals(List.of(hostMember)));
    }

    @ParameterizedTest
    @CsvSource({"39, 39, true", "40, 0, true", "40, 40, false"})
    void shouldStartTheLoadBesideTheLastScenariosIfTheMachineHasRoom(
            int slotCount, int slotCountBesideLoad, boolean isWithheld) {
        capacity = new AgentCapacity(slotCount, 40, 8, 2, slotCountBesideLoad);
        addRun("run", "red", ScheduledRun.LoadPolicy.AFTER_CELLS, MAIN);
        finishedPhaseCount = TaskDriver.LOAD_INDEX;

        TaskScheduler scheduler = scheduleItems();

        assertThat(scheduler.withholdsLoad(table.listUnjudgedTasks().getFirst()))
                .isEqualTo(isWithheld);
    }

    /** Each slow step takes as long as eight crashes, and the passes stand for the time of one crash. */
    @ParameterizedTest
    @CsvSource({"1, 124", "6, 21", "8, 16"})
    void shouldEndAllCellsTogetherWithoutErasingASurvivedFault(int cellCount, int expectedPassCount) {
        capacity = new AgentCapacity(cellCount, cellCount);
        addRunWithSlowSteps();
        Map<TaskId, Integer> endPasses = new HashMap<>();
        int pass = 0;

        for (scheduleItems(); listRunningCells().findAny().isPresent(); scheduleItems()) {
            int startPass = pass++;
            for (TaskRecord cell : listRunningCells().toList()) {
                int passCount = cell.getLastItem().computeTier() == JobTier.SURVIVED ? 8 : 1;
                if (endPasses.computeIfAbsent(cell.id(), _ -> startPass + passCount) == pass) {
                    endPasses.remove(cell.id());
                    table.putTask(cell.withReport(REPORT));
                }
            }
        }

        assertThat(pass).isEqualTo(expectedPassCount);
        assertThat(table.getCoverage("run").queuedItems()).isEmpty();
        assertThat(table.listUnjudgedTasks())
                .allSatisfy(cell -> assertThat(cell.attempts())
                        .map(attempt -> attempt.item().computeTier())
                        .isSorted());
    }

    @Test
    void shouldStartTracesBesideALoadThatLeavesNoRoomForExperiments() {
        addRun(Stream.concat(
                Stream.of(MAIN, new WorkItem("trace", 0, new Job(CRASH.experiment(), true, true))), streamCrashes(4)));
        finishedPhaseCount = TaskDriver.LOAD_INDEX;

        scheduleItems();

        assertThat(listRunningCells())
                .singleElement()
                .matches(cell -> cell.attempts().getLast().item().isTrace());
    }

    @Test
    void shouldSpreadRestagingsOverAllCellsAfterTheOtherItems() {
        addRun(Stream.concat(streamRestagings(4), streamCrashes(8)));
        for (int pass = 0; pass < 3; pass++) {
            reportCellItems();
            scheduleItems();
        }

        assertThat(table.listUnjudgedTasks())
                .hasSize(4)
                .allSatisfy(cell -> assertThat(cell.attempts())
                        .map(attempt -> attempt.item().computeTier() == JobTier.RESTAGING)
                        .containsExactly(false, false, true));
    }

    @Test
    void shouldGiveALateItemToACellWithoutARestaging() {
        addRun(Stream.concat(streamRestagings(3), streamCrashes(1)));
        scheduleItems();
        WorkReport report = new WorkReport(false, false, List.of(new WorkItem("late", 0, CRASH)));
        listRunningCells().forEach(cell -> table.putTask(cell.withReport(report)));
        // The scheduler would otherwise prefer the task that it has stored first.
        TaskRecord first = table.listUnjudgedTasks().getFirst();
        table.putTask(first.withState(TaskRecord.State.JUDGED));
        table.putTask(first);

        scheduleItems();

        assertThat(listRunningCells()).singleElement().matches(cell -> cell.id().equals(first.id()));
    }

    @ParameterizedTest
    @EnumSource(Job.Rerun.Kind.class)
    void shouldStartACellForTheRerunOfADrainingCellOnAFullMachine(Job.Rerun.Kind kind) {
        addRun(streamCrashes(4));
        scheduleItems();
        reportCellItems();
        scheduleItems();
        TaskRecord cell = table.listUnjudgedTasks().getFirst();
        assertThat(cell.state()).isEqualTo(TaskRecord.State.DRAINING);

        table.putTask(cell.withFollowUps(List.of(new WorkItem("rerun", 0, CRASH.createRerun(kind)))));
        scheduleItems();

        assertThat(countRunningCells("run")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "16, 3"})
    void shouldStartOnlyAFewDedicatedCellsOnAFullMachine(int cellCount, int expectedCount) {
        capacity = new AgentCapacity(cellCount, cellCount);
        addRun(streamCrashes(cellCount));
        scheduleItems();
        reportCellItems();
        scheduleItems();
        Job dedicated = CRASH.createRerun(Job.Rerun.Kind.DEDICATED_RESTAGING);
        table.putTask(table.listUnjudgedTasks()
                .getFirst()
                .withFollowUps(IntStream.range(0, 10)
                        .mapToObj(index -> new WorkItem("dedicated-" + index, 0, dedicated))
                        .toList()));

        for (int pass = 0; pass < 10; pass++) {
            scheduleItems();
            listRunningCells()
                    .forEach(cell -> table.putTask(cell.withReport(REPORT).withState(TaskRecord.State.DRAINING)));
        }

        assertThat(table.listUnjudgedTasks()).hasSize(cellCount + expectedCount);
    }

    private static Stream<WorkItem> streamRestagings(int count) {
        Experiment reset = CRASH.experiment()
                .withInjections(
                        List.of(new Injection(Point.COMPLETION, ActionKind.RESET_CONNECTIONS, Release.AT_ONCE)));
        Job restaging = new Job(reset, false, true).createRerun(Job.Rerun.Kind.RESTAGING);
        return IntStream.range(0, count).mapToObj(index -> new WorkItem("restaging-" + index, 0, restaging));
    }

    @Test
    void shouldStartMainWorkOnlyWhereItsHostsFit() {
        capacity = new AgentCapacity(4, 4, 15, 2);
        addRun("first", "red", ScheduledRun.LoadPolicy.EXCLUSIVE, MAIN);
        addRun("second", "red", ScheduledRun.LoadPolicy.EXCLUSIVE, MAIN);
        scheduleItems();
        assertThat(table.listUnjudgedTasks()).hasSize(1);

        capacity = new AgentCapacity(4, 4, 16, 2);
        scheduleItems();

        assertThat(table.listUnjudgedTasks()).hasSize(2);
    }

    @Test
    void shouldDrainCellsOfAFullMachineOnlyUpToAnotherTeamsShare() {
        addRun("early", "red", ScheduledRun.LoadPolicy.EXCLUSIVE);
        scheduleItems();
        addRun("late", "blue", ScheduledRun.LoadPolicy.EXCLUSIVE);
        for (int pass = 0; pass < 3; pass++) {
            reportCellItems();
            scheduleItems();
        }

        assertThat(countRunningCells("early")).isEqualTo(2);
        assertThat(table.listUnjudgedTasks())
                .filteredOn(task -> task.state() == TaskRecord.State.DRAINING)
                .hasSize(2);
    }

    @Test
    void shouldGiveNothingToASilentAgentAndKeepItsIdleCells() {
        addRun("cells", "red", ScheduledRun.LoadPolicy.EXCLUSIVE);
        scheduleItems();
        reportCellItems();
        addRun("main", "red", ScheduledRun.LoadPolicy.EXCLUSIVE, MAIN);
        isResponding = false;

        scheduleItems();

        assertThat(table.listUnjudgedTasks())
                .hasSize(4)
                .allMatch(task -> task.state() == TaskRecord.State.WORKING && !task.hasRunningItem());
    }

    @Test
    void shouldGiveMainWorkToTheAgentsThatHaveFailedItLeast() {
        addRun("run", "red", ScheduledRun.LoadPolicy.EXCLUSIVE, new WorkItem("main", 2));
        var _ = table.takeChanges();
        List<AgentTable.Machine> machines = Stream.of(2, 0, 1)
                .map(count -> new AgentTable.Machine(
                        new TaskMember("failed-" + count, 1), capacity, true, Set.of(), Map.of("run", count)))
                .toList();

        new TaskScheduler(table, machines, 0, _ -> OptionalInt.empty()).scheduleItems();

        assertThat(table.listUnjudgedTasks().getFirst().members())
                .extracting(TaskMember::agent)
                .containsExactly("failed-0", "failed-1");
    }

    @ParameterizedTest
    @CsvSource({"EXCLUSIVE, 2, 0", "EXCLUSIVE, 1, 4", "PAUSES_OWN_CELLS, 2, 4"})
    void shouldStartNoCellBesideTheServicesOfALargeRunIfAnotherMachineCanTakeIt(
            ScheduledRun.LoadPolicy policy, int machineCount, int expectedCellCount) {
        addRun("run", "red", policy, MAIN);
        List<AgentTable.Machine> machines = IntStream.range(0, machineCount)
                .mapToObj(index ->
                        new AgentTable.Machine(new TaskMember("agent-" + index, 1), capacity, true, Set.of(), Map.of()))
                .toList();
        Runnable pass = () -> {
            var _ = table.takeChanges();
            new TaskScheduler(table, machines, 0, _ -> OptionalInt.of(TaskDriver.LOAD_INDEX - 1)).scheduleItems();
        };

        pass.run();
        TaskRecord main = table.listUnjudgedTasks().getFirst();
        assertThat(listRunningCells().filter(cell -> cell.members().equals(main.members())))
                .hasSize(expectedCellCount);

        table.putTask(main.withReport(REPORT).withState(TaskRecord.State.DRAINING));
        pass.run();
        assertThat(countRunningCells("run")).isEqualTo(4L * machineCount);
    }

    private void addRunWithSlowSteps() {
        Stream<WorkItem> slowSteps = IntStream.range(0, 3)
                .mapToObj(step -> new Experiment(
                        new WorkflowShape(3, false, 0, 2, 0),
                        Precondition.NONE,
                        List.of(new Injection(
                                Point.atStep(Point.Kind.GATE, step), ActionKind.HOLD_STEP, Release.COMPLETION))))
                .map(experiment -> new WorkItem(experiment.computeId(), 0, new Job(experiment, false, true)));
        addRun(Stream.concat(slowSteps, streamCrashes(100)));
    }

    private static Stream<WorkItem> streamCrashes(int count) {
        return IntStream.range(0, count).mapToObj(index -> new WorkItem("crash-" + index, 0, CRASH));
    }

    private void addRun(Stream<WorkItem> plannedItems) {
        List<WorkItem> items = plannedItems.toList();
        table.activateRun(
                new ScheduledRun(
                                "run",
                                "red",
                                Instant.EPOCH,
                                items,
                                List.of(8),
                                ScheduledRun.LoadPolicy.PAUSES_OWN_CELLS,
                                Duration.ofHours(1))
                        .withDurations(DURATIONS),
                0);
    }

    private void addRun(String runId, String team, ScheduledRun.LoadPolicy policy, WorkItem... mainItems) {
        List<WorkItem> items = Stream.concat(
                        Stream.of(mainItems),
                        IntStream.range(0, 40).mapToObj(index -> new WorkItem("cell-" + index, 0)))
                .toList();
        table.activateRun(
                new ScheduledRun(runId, team, Instant.EPOCH, items, List.of(8), policy, Duration.ofHours(1)), 0);
    }

    private TaskScheduler scheduleItems() {
        var _ = table.takeChanges();
        TaskScheduler scheduler = new TaskScheduler(
                table,
                List.of(new AgentTable.Machine(AGENT, capacity, isResponding, Set.of(), Map.of())),
                0,
                _ -> OptionalInt.of(finishedPhaseCount));
        scheduler.scheduleItems();
        return scheduler;
    }

    private void reportCellItems() {
        listRunningCells().forEach(cell -> table.putTask(cell.withReport(REPORT)));
    }

    private long countRunningCells(String runId) {
        return listRunningCells()
                .filter(cell -> cell.id().runId().equals(runId))
                .count();
    }

    private Stream<TaskRecord> listRunningCells() {
        return table.listUnjudgedTasks().stream().filter(task -> !task.hasMainWork() && task.hasRunningItem());
    }
}
