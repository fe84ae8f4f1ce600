package dev.effectcert.coordinator.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.estimate.RemainingTimeEstimator.RunState;
import dev.effectcert.coordinator.task.ItemDurations;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemainingTimeEstimatorTest {
    private static final WorkReport REPORT = new WorkReport(false, false, List.of());

    private final RunDescription run = new RunDescription(
            "run", "", "", 1, TestManifests.createManifest(2, 10, 5), Profiles.load("thorough"), 1, 1, 1);
    private final Plan plan = run.createPlan();
    private final RunModel model = new RunModel(run, plan, 8);
    private final RemainingTimeEstimator estimator = new RemainingTimeEstimator(model);
    private final List<WorkItem> initialItems = WorkItems.planItems(run, plan);

    @Test
    void shouldBeginWithTheEstimateThatPrecededTheRun() {
        RunState state = new RunState(Phase.SERVICES, 0, initialItems, List.of(), null);

        assertThat(estimateSeconds(state, 0))
                .isCloseTo(model.estimateRun().duration().toSeconds(), withinPercentage(10));
    }

    @Test
    void shouldCountTheExperimentsOfPendingTracesAtTheEndOfTheLoad() {
        List<WorkItem> traces = initialItems.stream().filter(WorkItem::isTrace).toList();

        long seconds = estimateSeconds(new RunState(Phase.LOAD, plan.getStepCount(), traces, List.of(), null), 0);

        assertThat(seconds).isGreaterThan(model.estimateRun().duration().toSeconds() / 2);
    }

    @Test
    void shouldFollowTheRateOfASlowLoad() {
        long seconds = 0;
        for (int time = 0; time <= 100; time++) {
            seconds = estimateSeconds(new RunState(Phase.LOAD, time * 10L, List.of(), List.of(), null), time);
        }

        assertThat(seconds).isCloseTo(300 + plan.getTotalQuiet().toSeconds(), withinPercentage(5));
    }

    @Test
    void shouldCountDownTheQuietWindow() {
        RunState state = new RunState(Phase.QUIET, 0, List.of(), List.of(), Duration.ofSeconds(7));

        assertThat(estimateSeconds(state, 0)).isBetween(7L, 9L);
    }

    @Test
    void shouldExpectASecondWindowOnceTheMainTaskHasNeededOne() {
        TaskRecord main = new TaskRecord(
                new TaskId("run", 0),
                List.of(),
                TaskRecord.State.DRAINING,
                List.of(new TaskRecord.Attempt(new WorkItem("main", 1), REPORT, null)),
                List.of());
        RunState state = new RunState(Phase.HEALING, plan.getStepCount(), List.of(), List.of(main), null);

        assertThat(estimateSeconds(state, 0)).isBetween(15L, 17L);
        assertThat(estimateSeconds(state, 19)).isBetween(20L, 22L);
    }

    @Test
    void shouldExpectTheRestagingOfARunningSurvivedFault() {
        WorkItem item = initialItems.stream()
                .filter(each -> model.getDurations().estimateItem(each).isRestaged())
                .findFirst()
                .orElseThrow();
        TaskRecord working = createCell(TaskRecord.State.WORKING, new TaskRecord.Attempt(item, null, null));

        long seconds = estimateSeconds(new RunState(Phase.HEALING, 0, List.of(), List.of(working), null), 0);

        assertThat(seconds - plan.getTotalQuiet().toSeconds()).isGreaterThanOrEqualTo((long)
                (2 * model.getDurations().estimateItem(item).roundSeconds()));
    }

    private static TaskRecord createCell(TaskRecord.State state, TaskRecord.Attempt attempt) {
        return new TaskRecord(new TaskId("run", 1), List.of(), state, List.of(attempt), List.of());
    }

    /** The engine takes {@code durationRatio} times the planned durations, and the run gets {@code cellCount} cells. */
    @ParameterizedTest
    @CsvSource({"1, 4", "3, 12", "0.5, 3"})
    void shouldLearnTheDurationsAndTheNumberOfCells(double durationRatio, int cellCount) {
        Deque<WorkItem> queue = new ArrayDeque<>(initialItems.stream()
                .filter(WorkItem::isTrace)
                .flatMap(trace -> model.listTypicalFollowUps(trace).stream())
                .filter(item -> !item.isBatch()
                        && !model.getDurations().estimateItem(item).isRestaged())
                .limit(300)
                .sorted(Comparator.comparing(model.getDurations()::estimateItem, ItemDurations.Estimate.ORDER))
                .toList());
        SplittableRandom random = new SplittableRandom(1);
        List<List<TaskRecord.Attempt>> attempts = IntStream.range(0, cellCount)
                .<List<TaskRecord.Attempt>>mapToObj(_ -> new ArrayList<>())
                .toList();
        double[] endTimes = new double[cellCount];
        List<Long> estimates = new ArrayList<>();
        while (!queue.isEmpty() || IntStream.range(0, cellCount).anyMatch(cell -> endTimes[cell] > estimates.size())) {
            int time = estimates.size();
            List<TaskRecord> tasks = new ArrayList<>();
            for (int cell = 0; cell < cellCount; cell++) {
                List<TaskRecord.Attempt> cellAttempts = attempts.get(cell);
                if (endTimes[cell] <= time) {
                    cellAttempts.replaceAll(attempt -> new TaskRecord.Attempt(attempt.item(), REPORT, null));
                }
                if (endTimes[cell] <= time && !queue.isEmpty()) {
                    WorkItem item = queue.remove();
                    cellAttempts.add(new TaskRecord.Attempt(item, null, null));
                    endTimes[cell] = time
                            + model.getDurations().estimateItem(item).workSeconds()
                                    * durationRatio
                                    * random.nextDouble(0.5, 1.5);
                }
                tasks.add(new TaskRecord(
                        new TaskId("run", cell),
                        List.of(),
                        TaskRecord.State.WORKING,
                        List.copyOf(cellAttempts),
                        List.of()));
            }
            estimates.add(estimateSeconds(
                    new RunState(Phase.HEALING, plan.getStepCount(), List.copyOf(queue), tasks, null), time));
        }

        for (int time = estimates.size() / 5; time < estimates.size() * 9 / 10; time++) {
            long expected = estimates.size() - time + plan.getTotalQuiet().toSeconds();
            assertThat(estimates.get(time)).as("at second %d", time).isCloseTo(expected, withinPercentage(30));
        }
    }

    private long estimateSeconds(RunState state, int time) {
        return estimator
                .estimateRemainingTime(state, Duration.ofSeconds(time).toNanos())
                .toSeconds();
    }
}
