package dev.effectcert.agent.api.task;

import dev.effectcert.experiment.scheduler.Job;
import org.jspecify.annotations.Nullable;

/**
 * The unit of coverage: a run's main work, a trace, or an experiment.
 *
 * @param id follows from the item's content alone, so that every coordinator plans equal items
 * @param machineCount the agents that main work needs, or 0 for the work of a cell
 * @param job null for main work
 */
public record WorkItem(
        String id, int machineCount, @Nullable Job job) {
    public WorkItem(String id, int machineCount) {
        this(id, machineCount, null);
    }

    public boolean needsMachines() {
        return machineCount > 0;
    }

    /** Items with a lower value start first. */
    public int priority() {
        return job == null ? 0 : job.computePriority();
    }

    public int experimentCount() {
        return job == null || job.traced() ? 0 : 1;
    }

    public boolean isTrace() {
        return job != null && job.traced();
    }

    /** Returns whether this item must wait while its run has a trace to come, whose experiments would restart its hosts. */
    public boolean awaitsTraces() {
        return job != null && job.runsLast();
    }

    /** A task takes only the items that have the kind of its first. */
    public String cellKind() {
        return job == null ? Job.ORDINARY_CELL_KIND : job.getCellKind();
    }

    public boolean isOrdinary() {
        return cellKind().equals(Job.ORDINARY_CELL_KIND);
    }
}
