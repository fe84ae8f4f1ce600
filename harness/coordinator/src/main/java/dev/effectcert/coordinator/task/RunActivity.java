package dev.effectcert.coordinator.task;

import org.jspecify.annotations.Nullable;

/**
 * One run after a pass of the scheduler.
 *
 * @param hasWork whether an item is running, or is queued for a cell and may begin
 * @param timeShare the part of the present time that counts toward the run's time limit. While some of its work waits, that is its share
 *     of the lab's working tasks
 * @param waitReason why it has no main task, or no working task
 */
public record RunActivity(
        boolean needsMainTask,
        boolean hasWork,
        double timeShare,
        @Nullable String waitReason) {}
