package dev.effectcert.agent.api.task;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.Plan;
import java.util.List;
import java.util.stream.Stream;

/** Plans the items of a run. Every method is a pure function. */
public final class WorkItems {
    private WorkItems() {}

    /** Lists the items that need no trace. */
    public static List<WorkItem> planItems(RunDescription run, Plan plan) {
        return Stream.concat(
                        run.replay() == null ? Stream.of(new WorkItem(WorkIds.MAIN, run.agentCount())) : Stream.of(),
                        fromJobs(new ExperimentPlanner(run, plan.getScenarios()).listInitialJobs()).stream())
                .toList();
    }

    public static List<WorkItem> fromJobs(List<Job> jobs) {
        return jobs.stream()
                .map(job -> new WorkItem(
                        job.traced() ? WorkIds.forTrace(job.experiment()) : WorkIds.forExperiment(job.experiment()),
                        0,
                        job))
                .toList();
    }
}
