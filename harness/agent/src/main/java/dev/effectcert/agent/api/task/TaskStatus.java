package dev.effectcert.agent.api.task;

import java.util.List;

/**
 * The state of one member of a task.
 *
 * @param phaseCount the finished phases of main work
 * @param activityCount grows with all work, and with everything that restarts the quiet window
 * @param reports one for each item that has ended, in the order of the items
 */
public record TaskStatus(TaskId id, Stage stage, int phaseCount, long activityCount, List<WorkReport> reports) {
    public enum Stage {
        ACTIVE,
        /** A whole quiet window has accrued. */
        QUIET,
        /** The gateway holds all requests until the seal is committed or aborted. */
        PREPARED,
        SEALED,
        /** The harness has failed on this agent. */
        FAILED
    }
}
