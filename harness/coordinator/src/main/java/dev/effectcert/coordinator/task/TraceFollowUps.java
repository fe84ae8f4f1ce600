package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkItems;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.Experiment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects the items that follow from a run's traces. A repeated trace with one other point divides its jobs into other batches, so only
 * its new jobs are planned. Whatever the order of the attempts, every job of each is in some item.
 */
final class TraceFollowUps {
    private record Report(int rerunNumber, boolean isDiscarded, List<WorkItem> followUps) {}

    // A task's number does not tell which attempt came first.
    private static final Comparator<Report> REPORT_ORDER =
            Comparator.comparingInt(Report::rerunNumber).thenComparing(report -> !report.isDiscarded());

    private final Map<Experiment, List<Report>> reportsByBase = new LinkedHashMap<>();

    /** {@code isDiscarded} is whether the attempt is known not to cover {@code trace}. */
    void addReport(Job trace, boolean isDiscarded, List<WorkItem> followUps) {
        reportsByBase
                .computeIfAbsent(trace.experiment(), _ -> new ArrayList<>())
                .add(new Report(trace.getRerunNumber(), isDiscarded, followUps));
    }

    List<WorkItem> listItems() {
        return reportsByBase.values().stream()
                .flatMap(reports -> mergeReports(reports).stream())
                .toList();
    }

    private static List<WorkItem> mergeReports(List<Report> reports) {
        List<WorkItem> items = new ArrayList<>();
        for (Report report : reports.stream().sorted(REPORT_ORDER).toList()) {
            Set<Job> plannedJobs = new HashSet<>();
            items.forEach(item -> plannedJobs.addAll(item.listJobs()));
            report.followUps().forEach(item -> items.addAll(removeJobs(item, plannedJobs)));
        }
        return items;
    }

    private static List<WorkItem> removeJobs(WorkItem item, Set<Job> jobs) {
        if (jobs.isEmpty() || !item.hasJob(jobs::contains)) {
            return List.of(item);
        }
        List<Job> newJobs =
                item.listJobs().stream().filter(job -> !jobs.contains(job)).toList();
        return newJobs.isEmpty() ? List.of() : WorkItems.fromBatches(List.of(newJobs));
    }
}
