package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.agent.api.task.WorkItem;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How far a run's items are, for display.
 *
 * @param hasMainWork whether the main work is queued or running
 * @param hasCellWork whether any other item is
 */
public record ItemCounts(boolean hasMainWork, boolean hasCellWork, Progress.ExperimentCounts experiments) {
    public static ItemCounts countItems(ScheduledRun run, List<TaskRecord> tasks) {
        Set<WorkItem> openItems =
                new HashSet<>(RunCoverage.computeCoverage(run, tasks).queuedItems());
        Set<WorkItem> attemptedItems = new HashSet<>();
        int retryCount = 0;
        for (TaskRecord task : tasks) {
            for (TaskRecord.Attempt attempt : task.attempts()) {
                retryCount +=
                        attemptedItems.add(attempt.item()) ? 0 : attempt.item().experimentCount();
            }
            if (task.hasRunningItem()) {
                openItems.add(task.attempts().getLast().item());
            }
        }
        attemptedItems.removeAll(openItems);
        int finishedCount =
                attemptedItems.stream().mapToInt(WorkItem::experimentCount).sum();
        return new ItemCounts(
                openItems.stream().anyMatch(WorkItem::needsMachines),
                openItems.stream().anyMatch(item -> !item.needsMachines()),
                new Progress.ExperimentCounts(
                        (int) attemptedItems.stream().filter(WorkItem::isTrace).count(),
                        finishedCount,
                        finishedCount
                                + openItems.stream()
                                        .mapToInt(WorkItem::experimentCount)
                                        .sum(),
                        retryCount,
                        (int) tasks.stream().filter(task -> !task.hasMainWork()).count()));
    }
}
