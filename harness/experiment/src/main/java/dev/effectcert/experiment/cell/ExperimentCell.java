package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.experiment.scheduler.RetryRules;
import dev.effectcert.plan.experiment.Experiment;
import java.util.List;

/** A cell as its {@link JobRunner} sees it. Its methods block, and one thread calls them at a time. */
interface ExperimentCell {
    /** Returns false if the cell did not start, in which case it has been stopped. */
    boolean startCell();

    /** First restarts the hosts that may have stale connections. */
    JobResult runJob(Job job);

    /** Runs an experiment on the hosts as they are, so that they keep what earlier faults left in their memory. */
    JobResult restageJob(Job job);

    /** Runs two or more {@code jobs} with shared faults, in one or more rounds. First restarts the hosts that may have stale connections. */
    default void runBatch(List<Job> jobs) {
        jobs.forEach(this::runJob);
    }

    /** Is to {@link #runBatch} what {@link #restageJob} is to {@link #runJob}. */
    default void restageBatch(List<Job> jobs) {
        jobs.forEach(this::restageJob);
    }

    /** Returns whether a further job may run. */
    boolean isReusable();

    /** Returns whether {@link #restageJob} may run. It may after a failover, since it adds no coverage of the services. */
    boolean canRestage();

    List<RetryRules.Outcome> listOutcomes();

    /** Returns whether a wait for the store leaves a repeat of the last attempt undetermined. */
    boolean hasRepeatInDoubtByWait();

    /** Returns whether the engine, and not the lab, has made a trace of {@code base} fail. */
    boolean hasFailedTrace(Experiment base);

    void recordEvent(Event event);
}
