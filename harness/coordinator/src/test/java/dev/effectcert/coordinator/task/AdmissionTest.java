package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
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

/** A lab's admission, followed by the scheduler's placement. Runs and agents are numbered from 0. */
class AdmissionTest {
    private static final Size SMALL = new Size(List.of(8), false, true);

    private record Size(List<Integer> groupSizes, boolean isFullSize, boolean isSmall) {
        MainRequest createRequest(String runId) {
            return new MainRequest(runId, groupSizes, 1, isFullSize, isSmall, /* hasServices= */ true);
        }
    }

    private final TaskTable table = new TaskTable(new TaskPorts.Records(List.of(), List.of()));
    private final List<AgentTable.Machine> machines = new ArrayList<>();
    private final List<MainRequest> admittedRuns = new ArrayList<>();
    private SchedulerSnapshot snapshot;
    private Map<String, MainDecision> decisions;
    private int runCount;
    private int queuedCount;

    @Test
    void shouldLeaveOneOfTenAgentsToSmallRunsThatOvertake() {
        addMachines(10, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(320), createLarge(320), createLarge(64), SMALL, SMALL, SMALL))
                .containsExactly(0, 3, 4);
        assertThat(snapshot.sumUsage("9")).isEqualTo(new Capacity(16, 2));
    }

    @Test
    void shouldReserveAPartOfTheOnlyAgent() {
        addMachines(1, new Capacity(256, 8));

        assertThat(admitRuns(createLarge(200), createLarge(56), SMALL, SMALL)).containsExactly(0, 2);
    }

    @Test
    void shouldStillAdmitTwoCertificationsOnEightAgents() {
        addMachines(8, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(200), createLarge(200), createLarge(200), SMALL))
                .containsExactly(0, 1, 3);
    }

    @Test
    void shouldLetNothingOvertakeARunThatNeedsTheReserve() {
        addMachines(8, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(64), createLarge(512), SMALL)).containsExactly(0);
    }

    @Test
    void shouldGiveTheReserveToARunThatFitsNowhereElse() {
        addMachines(8, new Capacity(64, 2));

        assertThat(admitRuns(createLarge(512))).containsExactly(0);
    }

    @Test
    void shouldGiveAllRoomToSmallRunsWhileNoLargeOneWaits() {
        addMachines(1, new Capacity(32, 4));

        assertThat(admitRuns(SMALL, SMALL, SMALL, SMALL, SMALL)).containsExactly(0, 1, 2, 3);
    }

    @Test
    void shouldReserveNothingInALabForThreeRuns() {
        addMachines(3, new Capacity(8, 8));

        assertThat(admitRuns(createLarge(8), createLarge(8), createLarge(8))).containsExactly(0, 1, 2);
    }

    @Test
    void shouldSpreadGroupsOverTheFewestAgentsWithRoom() {
        Stream.of(8, 9, 16, 32).forEach(maxHosts -> addMachines(1, new Capacity(maxHosts, 1)));

        assertThat(admitRuns(createLarge(40))).containsExactly(0);
        assertThat(snapshot.layouts().getFirst().countHostsByAgent()).isEqualTo(Map.of("3", 24, "2", 16));
    }

    @Test
    void shouldAdmitNoRunIntoTheRoomThatAnotherHasSpreadOver() {
        addMachines(8, new Capacity(64, 1));
        assertThat(admitRuns(new Size(Collections.nCopies(24, 8), true, false))).containsExactly(0);
        assertThat(snapshot.layouts().getFirst().members()).hasSize(4);

        assertThat(admitRuns(createLarge(256))).isEmpty();
        assertThat(decisions.get("1")).asString().contains("until other runs' main tasks end");
    }

    @Test
    void shouldAdmitARunWhileAnotherWaitsForARemovedAgent() {
        addMachines(2, new Capacity(8, 1));
        admitRuns(createLarge(16));
        machines.removeLast();
        loseTasks();

        assertThat(admitRuns(createLarge(8))).containsExactly(1);
        assertThat(snapshot.findActivity("0").orElseThrow().waitReason())
                .endsWith("16 hosts in groups of up to 8 do not fit the lab's healthy agents, whose maxHosts are [8]");
    }

    @Test
    void shouldRepeatAMainTaskOnFewerAgents() {
        Stream.of(8, 8, 0).forEach(maxHosts -> addMachines(1, new Capacity(maxHosts, 1)));
        table.activateRun(createRun(createLarge(8).createRequest("run"), 2), 0);
        scheduleItems();
        assertThat(snapshot.layouts().getFirst().members()).hasSize(2);
        machines.remove(1);

        loseTasks();

        assertThat(snapshot.layouts().getFirst().countHostsByAgent()).isEqualTo(Map.of("0", 8));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "7, 0", "8, 1"})
    void shouldBackOffFromAnAgentOnlyIfAnotherCanTakeTheMainTask(int otherMaxHosts, String expectedAgent) {
        machines.add(new AgentTable.Machine(
                new TaskMember("0", 1), new AgentCapacity(1, 1, 16, 1), true, Set.of("0"), Map.of("0", 1)));
        addMachines(1, new Capacity(otherMaxHosts, 1));

        admitRuns(createLarge(8));

        assertThat(snapshot.layouts().getFirst().countHostsByAgent()).containsOnlyKeys(expectedAgent);
    }

    @Test
    void shouldKeepTheTurnOfARunThatIsNotSubmittedYet() {
        addMachines(1, new Capacity(16, 2));
        MainRequest later = createLarge(8).createRequest("later");
        admittedRuns.addAll(List.of(createLarge(16).createRequest("earlier"), later));
        table.activateRun(createRun(later, 1), 0);

        scheduleItems();

        assertThat(table.listUnjudgedTasks()).isEmpty();
        assertThat(admitRuns(createLarge(8))).isEmpty();
    }

    @Test
    void shouldAdmitTheNextRunOnceAMainTaskHasSealed() {
        addMachines(1, new Capacity(8, 1));
        admitRuns(createLarge(8));
        TaskRecord main = table.listUnjudgedTasks().getFirst().withReport(new WorkReport(false, true, List.of()));
        table.putTask(main.withState(TaskRecord.State.DRAINING));
        assertThat(admitRuns(createLarge(8))).isEmpty();

        table.putTask(main.withState(TaskRecord.State.FENCING));

        assertThat(admitRuns(createLarge(8))).containsExactly(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 100, 0", "false, 47, 0", "false, 48, 1"})
    void shouldStartHostsBesideAQuietWindowIfTheMemorySuffices(
            boolean isWorking, int spareHostCount, int expectedCount) {
        machines.add(new AgentTable.Machine(
                new TaskMember("0", 1), new AgentCapacity(1, 1, 64, 3, 0, spareHostCount), true, Set.of(), Map.of()));
        admitRuns(createLarge(48));
        TaskRecord main = table.listUnjudgedTasks().getFirst();
        table.putTask(
                isWorking
                        ? main
                        : main.withReport(new WorkReport(false, true, List.of()))
                                .withState(TaskRecord.State.DRAINING));

        assertThat(admitRuns(createLarge(48), createLarge(8))).hasSize(expectedCount);
        assertThat(snapshot.sumUsage("0").hosts()).isLessThanOrEqualTo(64);
    }

    @ParameterizedTest
    @CsvSource({"56, 1", "64, 0"})
    void shouldLeaveAQuietWindowsAgentToABacklogOfCells(int backlogHostCount, int expectedCount) {
        machines.add(new AgentTable.Machine(
                new TaskMember("0", 1), new AgentCapacity(1, 1, 64, 3, 0, 100), true, Set.of(), Map.of()));
        admitRuns(createLarge(48));
        table.putTask(table.listUnjudgedTasks()
                .getFirst()
                .withReport(new WorkReport(false, true, List.of()))
                .withState(TaskRecord.State.DRAINING));
        MainRequest backlog = createLarge(backlogHostCount).createRequest("backlog");
        admittedRuns.add(backlog);
        table.activateRun(createRun(backlog, 1).withItems(List.of(new WorkItem("a", 0), new WorkItem("b", 0))), 0);

        assertThat(admitRuns(createLarge(48))).hasSize(expectedCount);
    }

    @Test
    void shouldLimitTheRunsWhoseCellsOutlastTheirMainTask() {
        addMachines(1, new Capacity(8, 1));
        MainRequest running = createLarge(8).createRequest("running");
        admittedRuns.add(running);
        table.activateRun(createRun(running, 1).withItems(List.of(new WorkItem("cell", 0))), 0);

        assertThat(admitRuns(createLarge(8), SMALL)).containsExactly(1);
        assertThat(decisions.get("0")).asString().contains("maxRuns");
    }

    private static Size createLarge(int hostCount) {
        return new Size(Collections.nCopies(hostCount / 8, 8), false, false);
    }

    private static ScheduledRun createRun(MainRequest request, int minAgentCount) {
        return new ScheduledRun(
                        request.runId(),
                        "red",
                        Instant.EPOCH,
                        List.of(new WorkItem("main", minAgentCount)),
                        request.groupSizes(),
                        request.isFullSize()
                                ? ScheduledRun.LoadPolicy.EXCLUSIVE
                                : ScheduledRun.LoadPolicy.PAUSES_OWN_CELLS,
                        Duration.ofHours(1))
                .withServices(true);
    }

    private void addMachines(int count, Capacity total) {
        AgentCapacity capacity = new AgentCapacity(1, 1, total.hosts(), total.runs());
        IntStream.range(0, count)
                .forEach(_ -> machines.add(new AgentTable.Machine(
                        new TaskMember(String.valueOf(machines.size()), 1), capacity, true, Set.of(), Map.of())));
    }

    private void loseTasks() {
        table.listUnjudgedTasks()
                .forEach(task ->
                        table.putTask(task.withFailure(new Progress.Failure(Progress.Failure.Kind.HARNESS, "lost"))
                                .withResults(List.of(WorkResult.INCONCLUSIVE))));
        scheduleItems();
    }

    /** Numbers the runs, submits the admitted ones, checks that the scheduler places each at once, and returns their numbers. */
    private List<Integer> admitRuns(Size... sizes) {
        List<MainRequest> queue = Stream.of(sizes)
                .map(size -> size.createRequest(String.valueOf(runCount++)))
                .toList();
        scheduleItems();
        decisions = snapshot.decideAdmissions(admittedRuns, queue);
        List<MainRequest> admitted = queue.stream()
                .filter(request -> decisions.get(request.runId()) instanceof MainDecision.Placed)
                .toList();
        admittedRuns.addAll(admitted);
        admitted.forEach(request -> table.activateRun(createRun(request, 1), 0));
        queuedCount = queue.size() - admitted.size();
        scheduleItems();
        assertThat(snapshot.layouts())
                .containsAll(admitted.stream()
                        .map(request -> ((MainDecision.Placed) decisions.get(request.runId())).layout())
                        .toList());
        return admitted.stream()
                .map(request -> Integer.valueOf(request.runId()))
                .toList();
    }

    private void scheduleItems() {
        var _ = table.takeChanges();
        table.setQueue(new RunQueue(List.copyOf(admittedRuns), queuedCount));
        TaskScheduler scheduler = new TaskScheduler(table, List.copyOf(machines), 0, _ -> OptionalInt.empty());
        scheduler.scheduleItems();
        snapshot = scheduler.createSnapshot();
    }
}
