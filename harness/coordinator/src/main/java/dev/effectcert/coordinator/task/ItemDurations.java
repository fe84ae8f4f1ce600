package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobTier;
import dev.effectcert.experiment.scheduler.RetryRules;
import dev.effectcert.plan.experiment.SurvivedFaults;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** How long the cells of one run take for an item, in seconds. Not thread-safe. */
public final class ItemDurations {
    /** The restarts and the fault-free workflow between two items. */
    private static final double CLEANUP_SECONDS = 2;

    private static final int ROUND_SIZE = 8;

    /** No manifest tells the time of a step, which is this long in an engine that polls. A needlessly early start costs nothing. */
    private static final double SLOW_STEP_SECONDS = 0.2;

    /**
     * The estimates for one item.
     *
     * @param isLeading whether it precedes the other experiments, as a trace or otherwise
     * @param isRestaged whether the next job of its cell will erase it, so that it must run again
     * @param roundSeconds the time of one round, whose experiments wait together
     * @param workSeconds the time of all cells together, since a cell may pass on the later rounds of a batch
     * @param pathSeconds the time until it and its further attempts have ended, however many cells are idle
     */
    public record Estimate(
            WorkItem item,
            JobTier tier,
            boolean isTrace,
            boolean isLeading,
            boolean isRestaged,
            double roundSeconds,
            double workSeconds,
            double pathSeconds) {
        /** Experiments follow from the traces. Long items precede short ones, so that none runs alone at the end. */
        public static final Comparator<Estimate> ORDER = Comparator.comparing(Estimate::isTrace)
                .thenComparing(Estimate::isLeading)
                .thenComparingDouble(Estimate::pathSeconds)
                .reversed();
    }

    private final JobDurations jobDurations;
    private final Map<WorkItem, Estimate> estimates = new HashMap<>();

    public ItemDurations(JobDurations jobDurations) {
        this.jobDurations = jobDurations;
    }

    public static int countRounds(WorkItem item) {
        return Math.max(1, Math.ceilDiv(item.experimentCount(), ROUND_SIZE));
    }

    public JobDurations getJobDurations() {
        return jobDurations;
    }

    public Estimate estimateItem(WorkItem item) {
        return estimates.computeIfAbsent(item, this::computeEstimate);
    }

    private Estimate computeEstimate(WorkItem item) {
        double roundSeconds = CLEANUP_SECONDS
                + item.listJobs().stream()
                        .mapToDouble(jobDurations::estimateJob)
                        .max()
                        .orElse(0);
        double workSeconds = countRounds(item) * roundSeconds;
        // The experiments that miss join one further round, and those that miss again run alone.
        double attemptSeconds = item.isBatch()
                ? Math.min(workSeconds, JobDurations.toSeconds(RetryRules.MAX_BATCH_TIME)) + 2 * roundSeconds
                : roundSeconds;
        int stepCount = item.listJobs().stream()
                .mapToInt(job -> job.experiment().workflow().stepCount())
                .max()
                .orElse(0);
        boolean isRestaged = item.hasJob(ItemDurations::isRestaged);
        return new Estimate(
                item,
                item.computeTier(),
                item.isTrace(),
                !item.isOrdinary() || item.hasJob(Job::prioritized),
                isRestaged,
                roundSeconds,
                workSeconds,
                attemptSeconds + (isRestaged ? roundSeconds : 0) + stepCount * SLOW_STEP_SECONDS);
    }

    private static boolean isRestaged(Job job) {
        return !job.traced()
                && !job.runsLast()
                && !job.isRestaging()
                && SurvivedFaults.containsExperiment(job.experiment())
                && !SurvivedFaults.endsCell(job.experiment());
    }
}
