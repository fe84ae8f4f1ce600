package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.RerunPlanner;
import dev.effectcert.experiment.scheduler.RetryRules;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.verdict.experiment.CellItems;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Gives the jobs of one cell their attempts. Its methods block, and one thread calls them at a time. */
public final class JobRunner {
    private final ExperimentCell cell;
    private final ExperimentPlanner planner;
    private final Duration stallThreshold;
    private final RerunPlanner reruns = new RerunPlanner();

    private long lastAttemptEndNs = System.nanoTime();
    private volatile boolean isSkipping;

    /**
     * How a job ended.
     *
     * @param needsRetry whether it must run again, possibly on another cell
     * @param followUps the batches that follow from a trace, that take over the jobs which have not landed in a batch, or that rerun
     *     earlier jobs of the cell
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
        return runBatch(List.of(job));
    }

    /** Runs {@code batch} once, or its only job until that needs no further attempt. */
    public JobReport runBatch(List<Job> batch) {
        Job first = batch.getFirst();
        JobReport report =
                batch.size() > 1 ? runRounds(batch) : first.traced() ? traceExperiment(first) : runExperiment(first);
        lastAttemptEndNs = System.nanoTime();
        return new JobReport(
                report.needsRetry(),
                Stream.concat(report.followUps().stream(), reruns.planReruns(cell.listOutcomes()).stream())
                        .toList());
    }

    /** May be called from any thread. The attempt in progress still ends. */
    public void skipRemainingAttempts() {
        isSkipping = true;
    }

    /** Follows the last job. Returns the batches that must still run elsewhere, so that they need not wait for this cell's quiet window. */
    public List<List<Job>> finishJobs() {
        if (isSkipping) {
            return List.of();
        }
        // A stall that began in the last attempt is recorded only once it has passed the threshold.
        Waits.sleepFor(stallThreshold.multipliedBy(2).minusNanos(System.nanoTime() - lastAttemptEndNs));
        return cell.judgeRecords() ? reruns.planReruns(cell.listOutcomes()) : reruns.planAllReruns(cell.listOutcomes());
    }

    private JobReport runRounds(List<Job> batch) {
        if (!canContinue()) {
            return JobReport.RETRY;
        }
        // The cell may have earlier attempts of these experiments, which a rerun must replace.
        int earlierCount = cell.listOutcomes().size();
        List<List<Job>> groups = cell.runBatch(batch);
        if (!groups.isEmpty()) {
            return new JobReport(false, groups);
        }
        List<AttemptOutcome> outcomes = cell.listOutcomes();
        List<List<Job>> remainder = RetryRules.planRemainder(batch, outcomes.subList(earlierCount, outcomes.size()));
        batch.stream()
                .filter(job -> remainder.stream().noneMatch(part -> part.contains(job)))
                .forEach(reruns::addFinishedJob);
        return new JobReport(false, remainder);
    }

    private JobReport traceExperiment(Job job) {
        for (int attempt = 0; attempt < RetryRules.MAX_TRACE_ATTEMPTS; attempt++) {
            if (!canContinue()) {
                return JobReport.RETRY;
            }
            reruns.addTracedFault(job.experiment());
            Trace trace = cell.runJob(job).trace();
            if (trace != null) {
                reruns.addFinishedJob(job);
                List<Job> followUps = planner.listFollowUps(trace);
                recordPlan(followUps);
                return new JobReport(false, planner.planFollowUpBatches(followUps));
            }
        }
        return new JobReport(
                !cell.hasFailedTrace(job.experiment())
                        || CellItems.isTraceDisturbed(job.experiment(), cell.listOutcomes()),
                List.of());
    }

    /** After noise the job returns to the queue, since its cause may be this cell or this machine. */
    private JobReport runExperiment(Job job) {
        List<Status> statuses = new ArrayList<>();
        while (RetryRules.needsAttempt(job, statuses)) {
            if (!canContinue()) {
                return JobReport.RETRY;
            }
            if (RetryRules.needsDedicatedCell(job, statuses)) {
                return new JobReport(false, List.of(List.of(job.createRerun(Job.Rerun.Kind.DEDICATED_RESTAGING))));
            }
            statuses.add(cell.runJob(job).status());
            // The state of the hosts can be the cause of noise in a restaging, and the dedicated cell has new ones.
            if (statuses.getLast().isDisturbed() && !(job.keepsHosts() && job.required())) {
                return JobReport.RETRY;
            }
        }
        reruns.addFinishedJob(job);
        // The doubt blocks the run in any case, but an attempt on a faster store may prove the violation.
        return new JobReport(
                statuses.getLast() == Status.LANDED && !job.isRestaging() && cell.hasRepeatInDoubtByWait(), List.of());
    }

    private boolean canContinue() {
        return !isSkipping && cell.isReusable();
    }

    private void recordPlan(List<Job> jobs) {
        ExperimentPlanner.describePlan(jobs).forEach(cell::recordEvent);
    }
}
