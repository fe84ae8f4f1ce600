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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Gives the jobs of one cell their attempts. Its methods block, and one thread calls them at a time. */
public final class JobRunner {
    private final ExperimentCell cell;
    private final ExperimentPlanner planner;
    private final Duration stallThreshold;
    /** The experiments that this cell has reported as finished. */
    private final List<Job> finishedJobs = new ArrayList<>();

    /** Each may be corrected once in a batch, and restaged once in one. After that it runs alone, under the limit of attempts. */
    private final Set<Experiment> correctedExperiments = new HashSet<>();

    private final Set<Experiment> restagedExperiments = new HashSet<>();

    private long lastAttemptEndNs = System.nanoTime();
    private volatile boolean isSkipping;

    /**
     * How a job ended.
     *
     * @param needsRetry whether it must run again, possibly on another cell
     * @param followUps the batches that follow from a trace, or that take over the jobs which have not landed in a batch
     */
    public record JobReport(boolean needsRetry, List<List<Job>> followUps) {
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

    /** Runs {@code batch} once, or its only job until that needs no further attempt. */
    public JobReport runBatch(List<Job> batch) {
        if (batch.size() == 1) {
            return runJob(batch.getFirst());
        }
        if (!canContinue()) {
            return JobReport.RETRY;
        }
        cell.runBatch(batch);
        lastAttemptEndNs = System.nanoTime();
        List<List<Job>> remainder = RetryRules.planRemainder(batch, cell.listOutcomes());
        batch.stream()
                .filter(job -> remainder.stream().noneMatch(part -> part.contains(job)))
                .forEach(finishedJobs::add);
        return new JobReport(false, remainder);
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
        List<Job> corrections = finishedJobs.stream()
                .distinct()
                .filter(_ -> cell.isReusable())
                .filter(job -> statuses.containsKey(job.experiment())
                        && RetryRules.needsAttempt(job, statuses.get(job.experiment())))
                .toList();
        if (!corrections.isEmpty()) {
            return groupAttempts(corrections, correctedExperiments, cell::runJob, cell::runBatch);
        }
        Set<Experiment> requiredExperiments =
                finishedJobs.stream().filter(Job::required).map(Job::experiment).collect(Collectors.toSet());
        List<Job> restagings = RetryRules.listRestagings(outcomes, requiredExperiments).stream()
                .map(experiment -> new Job(experiment, /* traced= */ false, /* required= */ true))
                .toList();
        return groupAttempts(restagings, restagedExperiments, cell::restageJob, cell::restageBatch);
    }

    /** Batches the {@code jobs} that are not among the {@code repeatedExperiments}, and adds them to those. */
    private List<Runnable> groupAttempts(
            List<Job> jobs,
            Set<Experiment> repeatedExperiments,
            Consumer<Job> jobRunner,
            Consumer<List<Job>> batchRunner) {
        List<Job> newJobs = new ArrayList<>();
        List<List<Job>> batches = new ArrayList<>();
        for (Job job : jobs) {
            if (repeatedExperiments.add(job.experiment())) {
                newJobs.add(job);
            } else {
                batches.add(List.of(job));
            }
        }
        batches.addAll(planner.regroupJobs(newJobs));
        return batches.stream()
                .<Runnable>map(batch ->
                        batch.size() == 1 ? () -> jobRunner.accept(batch.getFirst()) : () -> batchRunner.accept(batch))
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
                return new JobReport(false, planner.planFollowUpBatches(followUps));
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
        // The doubt blocks the run in any case, but an attempt on a faster store may prove the violation.
        return new JobReport(statuses.getLast() == Status.LANDED && cell.hasRepeatInDoubtByWait(), List.of());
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
