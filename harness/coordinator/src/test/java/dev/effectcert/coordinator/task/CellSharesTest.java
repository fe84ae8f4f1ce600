package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each agent has room for 8 cells. The first letter of a run id is its team. */
class CellSharesTest {
    private final TaskTable table = new TaskTable(new TaskPorts.Records(List.of(), List.of()));
    private final List<String> agents = new ArrayList<>(List.of("first"));
    private int slotCount = 8;
    private SchedulerSnapshot snapshot;

    @Test
    void shouldDivideCellsBetweenTeamsAndThenBetweenTheirRuns() {
        Stream.of("a1", "a2", "b1").forEach(runId -> addRun(runId, 40));

        scheduleItems();

        assertThat(Stream.of("a1", "a2", "b1").map(this::countRunningCells)).containsExactly(2L, 2L, 4L);
        assertThat(Stream.of("a1", "a2", "b1").map(runId -> getActivity(runId).timeShare()))
                .containsExactly(0.25, 0.25, 0.5);
    }

    @Test
    void shouldDrainCellsForALaterRunOfTheSameTeamAndChargeItNoTimeMeanwhile() {
        addRun("a1", 40);
        scheduleItems();
        assertThat(getActivity("a1")).isEqualTo(new RunActivity(false, true, 1, null));
        addRun("a2", 40);
        listRunningCells().forEach(cell -> table.putTask(cell.withReport(new WorkReport(false, false, List.of()))));

        scheduleItems();

        assertThat(countRunningCells("a1")).isEqualTo(4);
        assertThat(getActivity("a2"))
                .isEqualTo(new RunActivity(false, true, 0, "no healthy agent has room for the run's next experiment"));
    }

    @Test
    void shouldDrainNoCellIfTwoTeamsFillOneAgentEach() {
        addRun("a1", 40);
        scheduleItems();
        agents.add("second");
        addRun("b1", 40);
        scheduleItems();
        listRunningCells().forEach(cell -> table.putTask(cell.withReport(new WorkReport(false, false, List.of()))));
        slotCount = 4;

        scheduleItems();

        assertThat(table.listUnjudgedTasks()).hasSize(16).allMatch(cell -> cell.state() == TaskRecord.State.WORKING);
    }

    @Test
    void shouldChargeARunInFullIfNoneOfItsItemsWaits() {
        addRun("a1", 1);
        addRun("b1", 40);

        scheduleItems();

        assertThat(getActivity("a1").timeShare()).isOne();
    }

    private void addRun(String runId, int itemCount) {
        List<WorkItem> items = IntStream.range(0, itemCount)
                .mapToObj(index -> new WorkItem("cell-" + index, 0))
                .toList();
        table.activateRun(
                new ScheduledRun(
                        runId,
                        runId.substring(0, 1),
                        Instant.EPOCH,
                        items,
                        List.of(8),
                        ScheduledRun.LoadPolicy.PAUSES_OWN_CELLS,
                        Duration.ofHours(1)),
                0);
    }

    private void scheduleItems() {
        var _ = table.takeChanges();
        List<AgentTable.Machine> machines = agents.stream()
                .map(agent -> new AgentTable.Machine(
                        new TaskMember(agent, 1), new AgentCapacity(slotCount, 8), true, Set.of(), Map.of()))
                .toList();
        TaskScheduler scheduler = new TaskScheduler(table, machines, 0, _ -> OptionalInt.empty());
        scheduler.scheduleItems();
        snapshot = scheduler.createSnapshot();
    }

    private RunActivity getActivity(String runId) {
        return snapshot.findActivity(runId).orElseThrow();
    }

    private long countRunningCells(String runId) {
        return listRunningCells()
                .filter(cell -> cell.id().runId().equals(runId))
                .count();
    }

    private Stream<TaskRecord> listRunningCells() {
        return table.listUnjudgedTasks().stream().filter(TaskRecord::hasRunningItem);
    }
}
