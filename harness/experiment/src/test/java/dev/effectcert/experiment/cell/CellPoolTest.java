package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CellPoolTest {
    private final List<FakeMember> cells = new ArrayList<>();
    private final RestagingQueue restagings = new RestagingQueue();
    private boolean isStartable = true;
    private boolean isReusable = true;
    private boolean hasFailedOver;
    private CountDownLatch concurrentJobs = new CountDownLatch(0);
    private int queuedCount;
    private int unfinishedCount;

    private final class FakeMember implements ExperimentCell {
        final AtomicInteger jobCount = new AtomicInteger();
        final AtomicInteger restagedCount = new AtomicInteger();
        volatile boolean isStopped;

        @Override
        public JobResult runJob(Job job) {
            concurrentJobs.countDown();
            Waits.runBlocking(concurrentJobs::await);
            jobCount.incrementAndGet();
            return new JobResult(job, ExperimentAttempt.Status.LANDED, null, Duration.ofSeconds(1));
        }

        @Override
        public JobResult restageJob(Job job) {
            restagedCount.incrementAndGet();
            return new JobResult(job, ExperimentAttempt.Status.LANDED, null, Duration.ofSeconds(1));
        }

        @Override
        public boolean isReusable() {
            return isReusable;
        }

        @Override
        public boolean hasFailedOver() {
            return hasFailedOver;
        }

        @Override
        public boolean startCell() {
            isStopped = !isStartable;
            return isStartable;
        }

        @Override
        public boolean isStopped() {
            return isStopped;
        }

        @Override
        public void stopCell(String cause) {
            isStopped = true;
        }
    }

    @Test
    void shouldRunJobsOnAsManyCellsAsAllowed() {
        concurrentJobs = new CountDownLatch(5);

        runJobs(5, 100);

        assertThat(cells).hasSize(5).noneMatch(FakeMember::isStopped).allMatch(cell -> cell.jobCount.get() > 0);
        assertThat(cells.stream().mapToInt(cell -> cell.jobCount.get()).sum()).isEqualTo(100);
    }

    @Test
    void shouldReplaceUnusableCellsAndKeepTheFirstRunning() {
        isReusable = false;
        runJobs(4, 6);

        assertThat(cells)
                .filteredOn(cell -> cell.jobCount.get() == 1)
                .hasSize(6)
                .filteredOn(FakeMember::isStopped)
                .hasSize(2);
    }

    @Test
    void shouldGiveUpIfMostJobsLoseTheirCell() {
        isReusable = false;
        runJobs(1, 100);

        assertThat(cells).hasSize(8);
    }

    @Test
    void shouldKeepEveryCellRunningThatHasFailedOver() {
        isReusable = false;
        hasFailedOver = true;

        runJobs(1, 20);

        assertThat(cells).hasSize(20).noneMatch(FakeMember::isStopped);
    }

    @Test
    void shouldGiveUpIfNoCellStarts() {
        isStartable = false;

        runJobs(4, 1);

        assertThat(cells).hasSize(8).allMatch(cell -> cell.jobCount.get() == 0);
    }

    @Test
    void shouldRestageJobsWithoutRestartsAndWithoutReportingThem() {
        restagings.planJobs(Stream.of(ActionKind.PAUSE_HOST, ActionKind.RESET_CONNECTIONS)
                .map(action -> new RestagingQueue.Outcome(
                        RestagingQueueTest.createExperiment(action), ExperimentAttempt.Status.LANDED, true))
                .toList());

        runJobs(1, 3);

        assertThat(cells).singleElement().satisfies(cell -> {
            assertThat(cell.jobCount).hasValue(3);
            assertThat(cell.restagedCount).hasValue(2);
        });
        assertThat(unfinishedCount).isZero();
    }

    private void runJobs(int maxCellCount, int jobCount) {
        queuedCount = jobCount;
        unfinishedCount = jobCount;
        Thread testThread = Thread.currentThread();
        try (TaskScope tasks = new TaskScope(_ -> testThread.interrupt())) {
            CellPool pool = new CellPool(
                    0,
                    this::exchangeJobs,
                    new CellCapacity(maxCellCount, new FakeMachine(), () -> 0, () -> Long.MAX_VALUE),
                    () -> {
                        cells.add(new FakeMember());
                        return cells.getLast();
                    },
                    new ClockCells(_ -> Optional.empty()),
                    tasks);
            pool.startPool();
            pool.runJobs(List.of());
            pool.restageJobs(restagings);
        }
    }

    private JobSource.Reply exchangeJobs(JobSource.Request request) {
        int jobCount = Math.min(queuedCount, request.idleCellCount());
        queuedCount -= jobCount;
        unfinishedCount -= request.results().size();
        Job job = new Job(new Experiment(WorkflowShape.TWO_STEPS, Precondition.NONE, List.of()), false);
        return new JobSource.Reply(Collections.nCopies(jobCount, job), queuedCount, unfinishedCount == 0);
    }
}
