package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Takes jobs from the run's scheduler, and runs them on as many cells as its {@link CellCapacity} admits, one at a time on each. The thread that calls {@link
 * #runJobs} owns all state, and the jobs' tasks report to it.
 */
final class CellPool {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int MIN_LOSSES_TO_GIVE_UP = 8;

    private final int agent;
    private final JobSource source;
    private final CellCapacity capacity;
    private final Supplier<ExperimentCell> cellFactory;
    private final ClockCells clockCells;
    private final TaskScope tasks;
    private final BlockingQueue<Runnable> reports = new LinkedBlockingQueue<>();
    private final List<JobResult> unreportedResults = new ArrayList<>();
    private final Deque<ExperimentCell> idleCells = new ArrayDeque<>();
    private long requestCount;
    private long lastJobEndNs = System.nanoTime();
    private int startingCount;
    private int workingCount;
    private int retiredCount;
    private int lossCount;
    private int reuseCount;
    private volatile boolean areJobsSkipped;

    private interface JobRunner {
        JobResult runJob(Job job, ExperimentCell cell);
    }

    CellPool(
            int agent,
            JobSource source,
            CellCapacity capacity,
            Supplier<ExperimentCell> cellFactory,
            ClockCells clockCells,
            TaskScope tasks) {
        this.agent = agent;
        this.source = source;
        this.capacity = capacity;
        this.cellFactory = cellFactory;
        this.clockCells = clockCells;
        this.tasks = tasks;
    }

    /** Starts the first cell, which is exempt from the limits. */
    void startPool() {
        capacity.reserveMemory();
        startCell();
    }

    /** Returns once the run has no job left on any agent, or this agent has given up. */
    void runJobs(List<JobResult> corrections) {
        unreportedResults.addAll(corrections);
        drainSource(source, clockCells::runJob);
    }

    /** Returns once {@code restagings} has no job left, or this agent has given up. It restarts no host. */
    void restageJobs(JobSource restagings) {
        drainSource(restagings, (job, cell) -> cell.restageJob(job));
    }

    private void drainSource(JobSource jobSource, JobRunner runner) {
        while (true) {
            int busyLimit = capacity.computeBusyLimit(countBusyCells());
            Deadline nextSample = Deadline.fromTimeout(SAMPLE_INTERVAL);
            do {
                boolean isFinished = exchangeJobs(jobSource, runner, hasGivenUp() ? 0 : busyLimit);
                if (countBusyCells() == 0 && (isFinished || hasGivenUp())) {
                    return;
                }
                Waits.runBlocking(() -> acceptReports(nextSample));
            } while (!nextSample.hasPassed());
        }
    }

    Duration getIdleTime() {
        return Duration.ofNanos(System.nanoTime() - lastJobEndNs);
    }

    void skipRemainingJobs() {
        areJobsSkipped = true;
    }

    /** Each loss of a cell costs a recovery deadline and a start, so an engine that loses most would occupy the lab for hours. */
    boolean hasGivenUp() {
        return areJobsSkipped || findAbandonCause().isPresent();
    }

    /** Returns why the engine has made this agent give up. No job may be running on another thread. */
    Optional<String> findAbandonCause() {
        return lossCount >= MIN_LOSSES_TO_GIVE_UP && lossCount > reuseCount
                ? Optional.of(lossCount + " cells did not start, or did not complete a fault-free workflow after a job")
                : Optional.empty();
    }

    private int countBusyCells() {
        return startingCount + workingCount;
    }

    private void acceptReports(Deadline deadline) throws InterruptedException {
        for (Runnable report = reports.poll(deadline.getRemainingTime().toNanos(), TimeUnit.NANOSECONDS);
                report != null;
                report = reports.poll()) {
            report.run();
        }
    }

    /** Returns whether {@code jobSource} has no job left. */
    private boolean exchangeJobs(JobSource jobSource, JobRunner runner, int busyLimit) {
        idleCells.removeIf(ExperimentCell::isStopped);
        JobSource.Reply reply = jobSource.exchangeJobs(new JobSource.Request(
                agent,
                requestCount++,
                List.copyOf(unreportedResults),
                Math.clamp((long) busyLimit - countBusyCells(), 0, idleCells.size())));
        unreportedResults.clear();
        reply.jobs().forEach(job -> startJob(job, idleCells.remove(), runner));
        while (startingCount < reply.queuedCount()
                && countBusyCells() < busyLimit
                && (countBusyCells() == 0 || capacity.admitsCell(countBusyCells(), startingCount))) {
            startCell();
        }
        return reply.finished();
    }

    private void startCell() {
        startingCount++;
        ExperimentCell cell = cellFactory.get();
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

    private void startJob(Job job, ExperimentCell cell, JobRunner runner) {
        workingCount++;
        tasks.startTask(() -> {
            JobResult result = runner.runJob(job, cell);
            reports.add(() -> finishJob(cell, result));
        });
    }

    private void finishJob(ExperimentCell cell, JobResult result) {
        workingCount--;
        lastJobEndNs = System.nanoTime();
        unreportedResults.add(result);
        if (result.status() == ExperimentAttempt.Status.LAB_NOISE) {
            capacity.noteLabStall();
        }
        if (cell.isReusable()) {
            reuseCount++;
            idleCells.add(cell);
        } else if (!cell.hasFailedOver()) {
            lossCount++;
            retireCell(cell);
        }
    }

    /** A stopped cell has no quiet window, so it denies a pass and proves no lost effect. It is stopped only for lack of capacity. */
    private void retireCell(ExperimentCell cell) {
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
