package dev.effectcert.agent.api.task;

import java.util.List;

/**
 * The whole desired state of one member of a task, so that a lost or repeated order does no harm.
 *
 * @param hasServiceAgent whether the first member has only the services, and no hosts
 * @param items grows while the task takes work
 * @param phaseLimit how many phases of main work the member may have started
 * @param skipsWork whether the run is cancelled
 */
public record TaskOrder(
        TaskId id,
        List<TaskMember> members,
        boolean hasServiceAgent,
        int memberIndex,
        List<WorkItem> items,
        int phaseLimit,
        boolean skipsWork,
        Goal goal) {
    public TaskOrder withPhaseLimit(int limit) {
        return new TaskOrder(id, members, hasServiceAgent, memberIndex, items, limit, skipsWork, goal);
    }

    public enum Goal {
        WORK,
        /** No item follows, and the quiet window begins. Aborts a prepared seal. */
        DRAIN,
        PREPARE,
        SEAL,
        /** The run was aborted, so the member seals without the rest of its quiet window. */
        ABORT
    }
}
