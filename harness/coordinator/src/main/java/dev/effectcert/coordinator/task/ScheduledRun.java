package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run as the registry stores it. The abort and the outcome share this document, which orders them.
 *
 * @param items those that need no trace
 * @param groupSizes the host count of each group of the main work; a group cannot be split between agents
 * @param hasServices whether the engine has any
 * @param stallTimeout how long a task's status may stay unchanged, which must exceed the quiet window
 * @param durations null if an earlier release stored the run
 * @param skipsWork whether the running items end early, and no other begins
 * @param abortCause why the run's tasks also end without a whole quiet window
 * @param outcome set once no task is left. It ends the scheduling; only the judge's verdict is published
 */
public record ScheduledRun(
        String runId,
        String team,
        Instant submittedAt,
        List<WorkItem> items,
        List<Integer> groupSizes,
        LoadPolicy loadPolicy,
        Duration stallTimeout,
        boolean hasServices,
        @Nullable JobDurations durations,
        boolean skipsWork,
        @Nullable String abortCause,
        @Nullable Outcome outcome) {

    /** How the load of the main work and the cells keep from disturbing each other. */
    public enum LoadPolicy {
        /** The load waits for all of the run's cell items. If its machines have room for both, it waits until the last has begun. */
        AFTER_CELLS,
        /** During the load, its machines begin a cell item of this run only if they have room for both. */
        PAUSES_OWN_CELLS,
        /**
         * During the load, the machine of its services begins no item of any run. Until it has ended, the others do only if they have
         * room for both. The load does not wait for running items, since the longest takes minutes.
         */
        EXCLUSIVE
    }

    public ScheduledRun(
            String runId,
            String team,
            Instant submittedAt,
            List<WorkItem> items,
            List<Integer> groupSizes,
            LoadPolicy loadPolicy,
            Duration stallTimeout) {
        this(runId, team, submittedAt, items, groupSizes, loadPolicy, stallTimeout, false, null, false, null, null);
    }

    public boolean isAborted() {
        return abortCause != null;
    }

    public ScheduledRun withServices(boolean hasAny) {
        return new ScheduledRun(
                runId,
                team,
                submittedAt,
                items,
                groupSizes,
                loadPolicy,
                stallTimeout,
                hasAny,
                durations,
                skipsWork,
                abortCause,
                outcome);
    }

    public ScheduledRun withDurations(JobDurations newDurations) {
        return new ScheduledRun(
                runId,
                team,
                submittedAt,
                items,
                groupSizes,
                loadPolicy,
                stallTimeout,
                hasServices,
                newDurations,
                skipsWork,
                abortCause,
                outcome);
    }

    public ScheduledRun withSkippedWork() {
        return new ScheduledRun(
                runId,
                team,
                submittedAt,
                items,
                groupSizes,
                loadPolicy,
                stallTimeout,
                hasServices,
                durations,
                true,
                abortCause,
                outcome);
    }

    /** Keeps an earlier cause. */
    public ScheduledRun withAbort(String cause) {
        return isAborted()
                ? this
                : new ScheduledRun(
                        runId,
                        team,
                        submittedAt,
                        items,
                        groupSizes,
                        loadPolicy,
                        stallTimeout,
                        hasServices,
                        durations,
                        true,
                        cause,
                        outcome);
    }

    public ScheduledRun withItems(List<WorkItem> newItems) {
        return new ScheduledRun(
                runId,
                team,
                submittedAt,
                newItems,
                groupSizes,
                loadPolicy,
                stallTimeout,
                hasServices,
                durations,
                skipsWork,
                abortCause,
                outcome);
    }

    ScheduledRun withOutcome(Outcome newOutcome) {
        return new ScheduledRun(
                runId,
                team,
                submittedAt,
                items,
                groupSizes,
                loadPolicy,
                stallTimeout,
                hasServices,
                durations,
                skipsWork,
                abortCause,
                newOutcome);
    }
}
