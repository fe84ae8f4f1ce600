package dev.effectcert.agent.api.task;

import java.util.List;

/**
 * What a deployment knows when an item ends. It steers the scheduling, and gives no coverage.
 *
 * @param needsRetry whether the item must run again, as after noise, without waiting for the task's seal
 * @param endsTask whether the deployment is unfit for further items
 * @param followUps the items that follow from a trace, or that take over some jobs of a batch
 * @param abandonsCells whether the engine has lost so many cells that its run should get no further one
 */
public record WorkReport(boolean needsRetry, boolean endsTask, List<WorkItem> followUps, boolean abandonsCells) {
    public WorkReport(boolean needsRetry, boolean endsTask, List<WorkItem> followUps) {
        this(needsRetry, endsTask, followUps, false);
    }

    public WorkReport withoutFollowUps() {
        return new WorkReport(needsRetry, endsTask, List.of(), abandonsCells);
    }
}
