package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.plan.experiment.Experiment;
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
    /** The restaging of a survived fault counts as a further experiment. Any other rerun is a retry. */
    private record CountedJob(Experiment experiment, boolean isRestaging) {}

    public static ItemCounts countItems(ScheduledRun run, List<TaskRecord> tasks) {
        List<WorkItem> queuedItems = RunCoverage.computeCoverage(run, tasks).queuedItems();
        Set<WorkItem> openItems = new HashSet<>(queuedItems);
        Set<WorkItem> attemptedItems = new HashSet<>();
        int retryCount = 0;
        for (TaskRecord task : tasks) {
            for (TaskRecord.Attempt attempt : task.attempts()) {
                boolean isRetry = !attemptedItems.add(attempt.item())
                        || attempt.item().hasJob(job -> job.getRerunNumber() > (job.isRestaging() ? 1 : 0));
                retryCount += isRetry ? attempt.item().experimentCount() : 0;
            }
            if (task.hasRunningItem()) {
                openItems.add(task.attempts().getLast().item());
            }
        }
        attemptedItems.removeAll(openItems);
        // A job that has not landed in its batch is in a further item too.
        Set<CountedJob> openJobs = collectExperiments(openItems);
        Set<CountedJob> finishedJobs = collectExperiments(attemptedItems);
        finishedJobs.removeAll(openJobs);
        return new ItemCounts(
                openItems.stream().anyMatch(WorkItem::needsMachines),
                openItems.stream().anyMatch(item -> !item.needsMachines()),
                queuedItems,
                new Progress.ExperimentCounts(
                        (int) attemptedItems.stream()
                                .filter(WorkItem::isTrace)
                                .filter(item -> item.hasJob(job -> job.rerun() == null))
                                .count(),
                        finishedJobs.size(),
                        finishedJobs.size() + openJobs.size(),
                        retryCount,
                        (int) tasks.stream().filter(task -> !task.hasMainWork()).count()));
    }

    private static Set<CountedJob> collectExperiments(Set<WorkItem> items) {
        return items.stream()
                .flatMap(item -> item.listJobs().stream())
                .filter(job -> !job.traced())
                .map(job -> new CountedJob(job.experiment(), job.isRestaging()))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
