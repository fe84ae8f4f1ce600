package dev.effectcert.agent.api.task;

import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobTier;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unit of coverage: a run's main work, a trace, an experiment, or a batch of experiments.
 *
 * @param id follows from the item's content alone, so that every coordinator plans equal items
 * @param machineCount the agents that main work needs, or 0 for the work of a cell
 * @param job null for main work; the first of a batch
 * @param siblings the other jobs of a batch, or null
 */
public record WorkItem(
        String id,
        int machineCount,
        @Nullable Job job,
        @Nullable List<Job> siblings) {
    public WorkItem(String id, int machineCount) {
        this(id, machineCount, null);
    }

    public WorkItem(String id, int machineCount, @Nullable Job job) {
        this(id, machineCount, job, null);
    }

    public List<Job> listJobs() {
        return Stream.concat(Stream.ofNullable(job), Stream.ofNullable(siblings).flatMap(List::stream))
                .toList();
    }

    /** The scheduler calls this for every queued item in every step, so it builds no list. */
    public boolean hasJob(Predicate<Job> condition) {
        return (job != null && condition.test(job))
                || (siblings != null && siblings.stream().anyMatch(condition));
    }

    public boolean isBatch() {
        return siblings != null;
    }

    public boolean needsMachines() {
        return machineCount > 0;
    }

    /** A batch has the latest tier of its jobs, which a later restart would erase. */
    public JobTier computeTier() {
        return listJobs().stream()
                .map(Job::getTier)
                .max(Comparator.naturalOrder())
                .orElse(JobTier.RESTARTING);
    }

    public int experimentCount() {
        return job == null || job.traced() ? 0 : listJobs().size();
    }

    public boolean isTrace() {
        return job != null && job.traced();
    }

    /** A task takes only the items that have the kind of its first. */
    public String cellKind() {
        return job == null ? Job.ORDINARY_CELL_KIND : job.getCellKind();
    }

    public boolean isOrdinary() {
        return cellKind().equals(Job.ORDINARY_CELL_KIND);
    }

    /** The coordinator hashes every item of a run ten times a second, and a batch has hundreds of nested records. */
    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof WorkItem item
                && id.equals(item.id)
                && machineCount == item.machineCount
                && Objects.equals(job, item.job)
                && Objects.equals(siblings, item.siblings);
    }
}
