package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.experiment.scheduler.Job;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How far a run's items are, for display.
 *
 * @param hasMainWork whether the main work is queued or running
 * @param hasCellWork whether any other item is
 * @param queuedItems by priority
 */
public record ItemCounts(
        boolean hasMainWork, boolean hasCellWork, List<WorkItem> queuedItems, Progress.ExperimentCounts experiments) {
    public static ItemCounts countItems(ScheduledRun run, List<TaskRecord> tasks) {
        List<WorkItem> queuedItems = RunCoverage.computeCoverage(run, tasks).queuedItems();
        Set<WorkItem> openItems = new HashSet<>(queuedItems);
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
        // A job that has not landed in its batch is in a further item too.
        Set<Job> openJobs = collectExperiments(openItems);
        Set<Job> finishedJobs = collectExperiments(attemptedItems);
        finishedJobs.removeAll(openJobs);
        return new ItemCounts(
                openItems.stream().anyMatch(WorkItem::needsMachines),
                openItems.stream().anyMatch(item -> !item.needsMachines()),
                queuedItems,
                new Progress.ExperimentCounts(
                        (int) attemptedItems.stream().filter(WorkItem::isTrace).count(),
                        finishedJobs.size(),
                        finishedJobs.size() + openJobs.size(),
                        retryCount,
                        (int) tasks.stream().filter(task -> !task.hasMainWork()).count()));
    }

    private static Set<Job> collectExperiments(Set<WorkItem> items) {
        return items.stream()
                .flatMap(item -> item.listJobs().stream())
                .filter(job -> !job.traced())
                .collect(Collectors.toCollection(HashSet::new));
    }
}
