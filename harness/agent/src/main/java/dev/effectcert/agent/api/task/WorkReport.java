package dev.effectcert.agent.api.task;

import java.util.List;

/**
 * What a deployment knows when an item ends. It steers the scheduling, and gives no coverage.
 *
 * @param needsRetry whether the item must run again, as after noise, without waiting for the task's seal
 * @param endsTask whether the deployment is unfit for further items
 * @param followUps the items that follow from a trace
 */
public record WorkReport(boolean needsRetry, boolean endsTask, List<WorkItem> followUps) {}
