package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.experiment.cell.CellPool.Job;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CellPoolTest {
    private final List<FakeMember> cells = new ArrayList<>();
    private boolean isStartable = true;

    private final class FakeMember implements CellPool.Member {
        final AtomicInteger jobCount = new AtomicInteger();
        volatile boolean isStopped;
        volatile boolean isReusable = true;

        @Override
        public boolean isReusable() {
            return isReusable;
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
    void shouldRunJobsAndTheirSuccessorsOnAsManyCellsAsAllowed() {
        CountDownLatch concurrentJobs = new CountDownLatch(5);
        Job<FakeMember> job = cell -> {
            concurrentJobs.countDown();
            Waits.runBlocking(concurrentJobs::await);
            cell.jobCount.incrementAndGet();
            return List.of(createJob(true));
        };

        runJobs(5, Collections.nCopies(50, job));

        assertThat(cells).hasSize(5).noneMatch(FakeMember::isStopped).allMatch(cell -> cell.jobCount.get() > 0);
        assertThat(cells.stream().mapToInt(cell -> cell.jobCount.get()).sum()).isEqualTo(100);
    }

    @Test
    void shouldReplaceUnusableCellsAndKeepTheFirstRunning() {
        runJobs(4, Collections.nCopies(6, createJob(false)));

        assertThat(cells)
                .filteredOn(cell -> cell.jobCount.get() == 1)
                .hasSize(6)
                .filteredOn(FakeMember::isStopped)
                .hasSize(2);
    }

    @Test
    void shouldGiveUpIfMostJobsLoseTheirCell() {
        runJobs(1, Collections.nCopies(100, createJob(false)));

        assertThat(cells).hasSize(8);
    }

    @Test
    void shouldGiveUpIfNoCellStarts() {
        isStartable = false;

        runJobs(4, List.of(createJob(true)));

        assertThat(cells).hasSize(8).allMatch(cell -> cell.jobCount.get() == 0);
    }

    private void runJobs(int maxCellCount, List<Job<FakeMember>> jobs) {
        Thread testThread = Thread.currentThread();
        try (TaskScope tasks = new TaskScope(_ -> testThread.interrupt())) {
            CellPool<FakeMember> pool = new CellPool<>(
                    new CellCapacity(maxCellCount, new FakeMachine(), () -> 0),
                    () -> {
                        cells.add(new FakeMember());
                        return cells.getLast();
                    },
                    tasks);
            pool.runJobs(jobs);
        }
    }

    private static Job<FakeMember> createJob(boolean isReusable) {
        return cell -> {
            cell.jobCount.incrementAndGet();
            cell.isReusable = isReusable;
            return List.of();
        };
    }
}
