package dev.effectcert.agent.api.task;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Experiment;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the items of a run. Every method is a pure function. */
public final class WorkItems {
    private WorkItems() {}

    /** Lists the items that need no trace. */
    public static List<WorkItem> planItems(RunDescription run, Plan plan) {
        return Stream.concat(
                        run.replay() == null ? Stream.of(new WorkItem(WorkIds.MAIN, run.agentCount())) : Stream.of(),
                        fromBatches(new ExperimentPlanner(run, plan.getScenarios()).planInitialBatches()).stream())
                .toList();
    }

    public static List<WorkItem> fromBatches(List<List<Job>> batches) {
        return batches.stream().map(WorkItems::createItem).toList();
    }

    /** Returns one item for each job of {@code batch} that {@code report} has not passed on to another item. */
    public static List<WorkItem> splitBatch(WorkItem batch, @Nullable WorkReport report) {
        Set<Job> passedJobs = Stream.ofNullable(report)
                .flatMap(present -> present.followUps().stream())
                .flatMap(item -> item.listJobs().stream())
                .collect(Collectors.toSet());
        return batch.listJobs().stream()
                .filter(job -> !passedJobs.contains(job))
                .map(job -> createItem(List.of(job)))
                .toList();
    }

    private static WorkItem createItem(List<Job> batch) {
        Job first = batch.getFirst();
        String suffix = first.rerun() == null
                ? ""
                : "-%s-%d".formatted(first.rerun().kind().name().toLowerCase(Locale.ROOT), first.getRerunNumber());
        if (batch.size() == 1) {
            Experiment experiment = first.experiment();
            return new WorkItem(
                    (first.traced() ? WorkIds.forTrace(experiment) : WorkIds.forExperiment(experiment)) + suffix,
                    0,
                    first);
        }
        return new WorkItem(
                WorkIds.forBatch(batch.stream().map(Job::experiment).toList()) + suffix,
                0,
                first,
                List.copyOf(batch.subList(1, batch.size())));
    }
}
