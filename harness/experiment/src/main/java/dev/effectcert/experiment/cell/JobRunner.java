package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.RetryRules;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Gives the jobs of one cell their attempts. Its methods block, and one thread calls them at a time. */
public final class JobRunner {
    private final ExperimentCell cell;
    private final ExperimentPlanner planner;
    private final Duration stallThreshold;
    /** The experiments that this cell has reported as finished. */
    private final List<Job> finishedJobs = new ArrayList<>();

    private long lastAttemptEndNs = System.nanoTime();
    private volatile boolean isSkipping;

    /**
     * How a job ended.
     *
     * @param needsRetry whether it must run again, possibly on another cell
     * @param followUps the experiments that follow from a trace
     */
    public record JobReport(boolean needsRetry, List<Job> followUps) {
        public static final JobReport RETRY = new JobReport(true, List.of());
    }

    JobRunner(ExperimentCell cell, ExperimentPlanner planner, Duration stallThreshold) {
        this.cell = cell;
        this.planner = planner;
        this.stallThreshold = stallThreshold;
    }

    /** Returns false if the cell did not start. */
    public boolean startCell() {
        recordPlan(planner.listInitialJobs());
        return cell.startCell();
    }

    public JobReport runJob(Job job) {
        JobReport report = job.traced() ? traceExperiment(job) : runExperiment(job);
        lastAttemptEndNs = System.nanoTime();
        return report;
    }

    /** May be called from any thread. The attempt in progress still ends. */
    public void skipRemainingAttempts() {
        isSkipping = true;
    }

    /**
     * Repeats the experiments that a late record of noise has discarded, and then, with no restart between them, the faults that a
     * restart has erased. So all of them share this cell's quiet window.
     *
     * @param slot runs each attempt, once the machine has room for it
     */
    public void finishJobs(Consumer<Runnable> slot) {
        while (canRestage()) {
            // A stall that began in the last attempt is recorded only once it has passed the threshold.
            Waits.sleepFor(stallThreshold.multipliedBy(2).minusNanos(System.nanoTime() - lastAttemptEndNs));
            List<Runnable> attempts = planAttempts(cell.listOutcomes());
            if (attempts.isEmpty()) {
                return;
            }
            for (Runnable attempt : attempts) {
                if (canRestage()) {
                    slot.accept(attempt);
                }
            }
            lastAttemptEndNs = System.nanoTime();
        }
    }

    private List<Runnable> planAttempts(List<RetryRules.Outcome> outcomes) {
        Map<Experiment, List<Status>> statuses = RetryRules.groupStatuses(outcomes);
        List<Runnable> corrections = finishedJobs.stream()
                .filter(_ -> cell.isReusable())
                .filter(job -> statuses.containsKey(job.experiment())
                        && RetryRules.needsAttempt(job, statuses.get(job.experiment())))
                .<Runnable>map(job -> () -> cell.runJob(job))
                .toList();
        return !corrections.isEmpty()
                ? corrections
                : RetryRules.listRestagings(outcomes).stream()
                        .map(experiment -> new Job(experiment, /* traced= */ false, /* required= */ true))
                        .<Runnable>map(job -> () -> cell.restageJob(job))
                        .toList();
    }

    private JobReport traceExperiment(Job job) {
        for (int attempt = 0; attempt < RetryRules.MAX_TRACE_ATTEMPTS; attempt++) {
            if (!canContinue()) {
                return JobReport.RETRY;
            }
            Trace trace = cell.runJob(job).trace();
            if (trace != null) {
                List<Job> followUps = planner.listFollowUps(trace);
                recordPlan(followUps);
                return new JobReport(false, followUps);
            }
        }
        return new JobReport(!cell.hasFailedTrace(job.experiment()), List.of());
    }

    /** After noise the job returns to the queue, since its cause may be this cell or this machine. */
    private JobReport runExperiment(Job job) {
        List<Status> statuses = new ArrayList<>();
        while (RetryRules.needsAttempt(job, statuses)) {
            if (!canContinue()) {
                return JobReport.RETRY;
            }
            statuses.add(cell.runJob(job).status());
            if (statuses.getLast().isDisturbed()) {
                return JobReport.RETRY;
            }
        }
        finishedJobs.add(job);
        return new JobReport(false, List.of());
    }

    private boolean canContinue() {
        return !isSkipping && cell.isReusable();
    }

    private boolean canRestage() {
        return !isSkipping && cell.canRestage();
    }

    private void recordPlan(List<Job> jobs) {
        ExperimentPlanner.describePlan(jobs).forEach(cell::recordEvent);
    }
}
