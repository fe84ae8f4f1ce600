package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each run has 12 groups of 16 hosts. An agent for 56 hosts has room for three groups, and for the reserve of a small lab. */
class MainLayoutTest {
    private final TaskTable table = new TaskTable(new TaskPorts.Records(List.of(), List.of()));

    @ParameterizedTest
    @CsvSource({
        "EXCLUSIVE, true, 8, 56, 5, true",
        "EXCLUSIVE, true, 6, 56, 5, true",
        "EXCLUSIVE, true, 5, 56, 4, false",
        "EXCLUSIVE, true, 16, 56, 7, true",
        "EXCLUSIVE, true, 100, 56, 13, true",
        "EXCLUSIVE, false, 16, 56, 6, false",
        "EXCLUSIVE, true, 1, 256, 1, false",
        "EXCLUSIVE, true, 2, 256, 1, false",
        "EXCLUSIVE, true, 3, 256, 2, true",
        "PAUSES_OWN_CELLS, true, 16, 56, 4, false"
    })
    void shouldSpreadAFullSizeRunOverHalfOfTheLab(
            ScheduledRun.LoadPolicy policy,
            boolean hasServices,
            int machineCount,
            int maxHostCount,
            int expectedMemberCount,
            boolean expectsServiceAgent) {
        addRun("run", policy, hasServices);

        assertThat(scheduleTasks(machineCount, maxHostCount)).singleElement().satisfies(task -> {
            assertThat(task.members()).hasSize(expectedMemberCount).doesNotHaveDuplicates();
            assertThat(task.hasServiceAgent()).isEqualTo(expectsServiceAgent);
        });
    }

    @Test
    void shouldLeaveRoomForTheOtherRuns() {
        addRun("first", ScheduledRun.LoadPolicy.EXCLUSIVE, true);
        addRun("second", ScheduledRun.LoadPolicy.EXCLUSIVE, true);

        assertThat(scheduleTasks(16, 56))
                .extracting(task -> task.members().size())
                .containsExactly(5, 5);
    }

    @Test
    void shouldGiveTheServicesAnAgentThatALaterRunNeeds() {
        addRun("first", ScheduledRun.LoadPolicy.EXCLUSIVE, true);
        addRun("second", ScheduledRun.LoadPolicy.EXCLUSIVE, true);

        assertThat(scheduleTasks(8, 56)).singleElement().matches(TaskRecord::hasServiceAgent);
    }

    @Test
    void shouldKeepOneOfTenMachinesForSmallerWorkThatOvertakes() {
        List.of("large-1", "large-2", "large-3")
                .forEach(runId -> addRun(runId, ScheduledRun.LoadPolicy.EXCLUSIVE, false));
        table.activateRun(
                new ScheduledRun(
                        "small",
                        "blue",
                        Instant.EPOCH.plusSeconds(1),
                        List.of(new WorkItem("main", 1)),
                        List.of(8),
                        ScheduledRun.LoadPolicy.AFTER_CELLS,
                        Duration.ofHours(1)),
                0);

        List<TaskRecord> tasks = scheduleTasks(10, 56);

        assertThat(tasks).extracting(task -> task.id().runId()).containsExactly("large-1", "large-2", "small");
        assertThat(tasks.getLast().members()).extracting(TaskMember::agent).containsExactly("agent-9");
    }

    @Test
    void shouldPlaceNoHostsBesideTheServicesUntilTheirLoadHasEnded() {
        addRun("first", ScheduledRun.LoadPolicy.EXCLUSIVE, true);
        TaskRecord first = scheduleTasks(8, 56).getFirst();
        addRun("second", ScheduledRun.LoadPolicy.EXCLUSIVE, true);
        assertThat(scheduleTasks(8, 56)).hasSize(1);

        table.putTask(first.withReport(new WorkReport(false, true, List.of())).withState(TaskRecord.State.DRAINING));

        TaskRecord second = scheduleTasks(8, 56).getLast();
        assertThat(second.members().getFirst())
                .as("services beside hosts in their quiet window")
                .isIn(first.members());
        assertThat(second.members().stream().skip(1))
                .hasSize(4)
                .contains(first.members().getFirst())
                .doesNotContain(first.members().getLast());
    }

    @Test
    void shouldStartNoCellBesideTheServicesAndOnlyThoseThatFitBesideTheLoadOnTheHostsMachines() {
        addRun("run", ScheduledRun.LoadPolicy.EXCLUSIVE, true);
        TaskRecord main = scheduleTasks(8, 56).getFirst();
        ScheduledRun run = table.getRun(main.id());
        table.putRun(run.withItems(Stream.concat(
                        run.items().stream(),
                        IntStream.range(0, 40).mapToObj(index -> new WorkItem("cell-" + index, 0)))
                .toList()));

        assertThat(scheduleTasks(8, 56))
                .filteredOn(task -> !task.hasMainWork())
                .hasSize(3 * 4 + 4 * 1)
                .noneMatch(cell -> cell.members().contains(main.members().getFirst()));
    }

    private void addRun(String runId, ScheduledRun.LoadPolicy policy, boolean hasServices) {
        ScheduledRun run = new ScheduledRun(
                runId,
                "red",
                Instant.EPOCH,
                List.of(new WorkItem("main", 1)),
                Collections.nCopies(12, 16),
                policy,
                Duration.ofHours(1));
        table.activateRun(run.withServices(hasServices), 0);
    }

    private List<TaskRecord> scheduleTasks(int machineCount, int maxHostCount) {
        AgentCapacity capacity = new AgentCapacity(4, 4, maxHostCount, 2, /* slotCountBesideLoad= */ 1);
        List<AgentTable.Machine> machines = IntStream.range(0, machineCount)
                .mapToObj(index ->
                        new AgentTable.Machine(new TaskMember("agent-" + index, 1), capacity, true, Set.of(), Map.of()))
                .toList();
        var _ = table.takeChanges();
        new TaskScheduler(table, machines, 0, _ -> OptionalInt.of(TaskDriver.LOAD_INDEX - 1)).scheduleItems();
        return table.listUnjudgedTasks();
    }
}
