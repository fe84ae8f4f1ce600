package dev.effectcert.experiment.cell;

import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs jobs on as many cells as its {@link CellCapacity} admits, one at a time on each. The thread that calls {@link
 * #runJobs} owns all state, and the jobs' tasks report to it.
 */
final class CellPool<C extends CellPool.Member> {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int MIN_LOSSES_TO_GIVE_UP = 8;

    /** The life cycle of a cell. Its methods block. */
    interface Member {
        /** Returns false if the cell did not start, in which case it has been stopped. */
        boolean startCell();

        /** Returns whether a further job may run. */
        boolean isReusable();

        boolean isStopped();

        void stopCell(String cause);
    }

    interface Job<C> {
        /** Returns the jobs that follow from this one. */
        List<Job<C>> runJob(C cell);
    }

    private final CellCapacity capacity;
    private final Supplier<C> cellFactory;
    private final TaskScope tasks;
    private final BlockingQueue<Runnable> reports = new LinkedBlockingQueue<>();
    private final Deque<Job<C>> jobs = new ArrayDeque<>();
    private final Deque<C> idleCells = new ArrayDeque<>();
    private int startingCount;
    private int workingCount;
    private int retiredCount;
    private int lossCount;
    private int reuseCount;
    private volatile boolean areJobsSkipped;

    CellPool(CellCapacity capacity, Supplier<C> cellFactory, TaskScope tasks) {
        this.capacity = capacity;
        this.cellFactory = cellFactory;
        this.tasks = tasks;
    }

    /** Returns once every job has run, or most cells were lost to their jobs or did not start. */
    void runJobs(List<Job<C>> initialJobs) {
        jobs.addAll(initialJobs);
        capacity.reserveMemory();
        while (hasWork()) {
            int busyLimit = capacity.computeBusyLimit(countBusyCells());
            Deadline nextSample = Deadline.fromTimeout(SAMPLE_INTERVAL);
            while (hasWork() && !nextSample.hasPassed()) {
                assignJobs(busyLimit);
                Waits.runBlocking(() -> {
                    Runnable report = reports.poll(nextSample.getRemainingTime().toNanos(), TimeUnit.NANOSECONDS);
                    if (report != null) {
                        report.run();
                    }
                });
            }
        }
    }

    void skipRemainingJobs() {
        areJobsSkipped = true;
    }

    private boolean hasWork() {
        return countBusyCells() > 0 || !(jobs.isEmpty() || areJobsSkipped || isLosingMostCells());
    }

    /** Each loss costs a recovery deadline and a start, so such an engine would occupy the lab for hours. */
    private boolean isLosingMostCells() {
        return lossCount >= MIN_LOSSES_TO_GIVE_UP && lossCount > reuseCount;
    }

    private int countBusyCells() {
        return startingCount + workingCount;
    }

    private void assignJobs(int busyLimit) {
        idleCells.removeIf(Member::isStopped);
        while (!jobs.isEmpty() && !areJobsSkipped && countBusyCells() < busyLimit && !isLosingMostCells()) {
            if (!idleCells.isEmpty()) {
                startJob(jobs.remove(), idleCells.remove());
            } else if (countBusyCells() == 0
                    || (startingCount < jobs.size() && capacity.admitsCell(countBusyCells(), startingCount))) {
                startCell();
            } else {
                return;
            }
        }
    }

    private void startCell() {
        startingCount++;
        C cell = cellFactory.get();
        tasks.startTask(() -> {
            boolean isStarted = cell.startCell();
            reports.add(() -> {
                startingCount--;
                if (isStarted) {
                    idleCells.add(cell);
                } else {
                    lossCount++;
                }
            });
        });
    }

    private void startJob(Job<C> job, C cell) {
        workingCount++;
        tasks.startTask(() -> {
            List<Job<C>> furtherJobs = job.runJob(cell);
            reports.add(() -> finishJob(cell, furtherJobs));
        });
    }

    private void finishJob(C cell, List<Job<C>> furtherJobs) {
        workingCount--;
        jobs.addAll(furtherJobs);
        if (cell.isReusable()) {
            reuseCount++;
            idleCells.add(cell);
        } else {
            lossCount++;
            retireCell(cell);
        }
    }

    /** A stopped cell has no quiet window, so it denies a pass and proves no lost effect. It is stopped only for lack of capacity. */
    private void retireCell(C cell) {
        if (cell.isStopped()) {
            return;
        }
        if (capacity.admitsRetiredCell(retiredCount)) {
            retiredCount++;
        } else {
            cell.stopCell("a fault-free workflow did not complete, and the machine has no room for further such cells");
        }
    }
}
