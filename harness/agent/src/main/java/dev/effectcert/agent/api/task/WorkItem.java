package dev.effectcert.agent.api.task;

import dev.effectcert.experiment.scheduler.Job;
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

    /** Items with a lower value start first. A batch runs last if one of its jobs does, which a later restart would erase. */
    public int priority() {
        boolean runsLast = awaitsTraces();
        return listJobs().stream()
                .filter(member -> !runsLast || member.runsLast())
                .mapToInt(isBatch() ? Job::computeBatchPriority : Job::computePriority)
                .min()
                .orElse(0);
    }

    public int experimentCount() {
        return job == null || job.traced() ? 0 : listJobs().size();
    }

    public boolean isTrace() {
        return job != null && job.traced();
    }

    /** Returns whether this item must wait while its run has a trace to come, whose experiments would restart its hosts. */
    public boolean awaitsTraces() {
        return hasJob(Job::runsLast);
    }

    /** Returns whether this item is so long that it rather starts early, on a cell that then takes only items that await traces. */
    public boolean reservesCell() {
        return hasJob(Job::reservesCell);
    }

    /** Returns whether this item restarts no host. Any other item may, and so erase it. */
    public boolean keepsHosts() {
        return job != null && job.keepsHosts();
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
