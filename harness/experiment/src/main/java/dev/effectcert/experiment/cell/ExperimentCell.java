package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.plan.experiment.Experiment;
import java.util.List;

/** A cell as its {@link JobRunner} sees it. Its methods block, and one thread calls them at a time. */
interface ExperimentCell {
    /** Returns false if the cell did not start, in which case it has been stopped. */
    boolean startCell();

    /** First restarts the hosts that may have stale connections, unless {@link Job#keepsHosts}. */
    JobResult runJob(Job job);

    /**
     * Is like {@link #runJob}, but runs two or more {@code jobs} with shared faults, in one or more rounds. If they form groups that
     * cannot share a round and that each wait for a long time, it runs none, and returns those groups.
     */
    List<List<Job>> runBatch(List<Job> jobs);

    /** Returns whether a further job may run. */
    boolean isReusable();

    List<AttemptOutcome> listOutcomes();

    /** Judges all records so far, which can change earlier outcomes. Returns false if the cell gives no coverage. */
    boolean judgeRecords();

    /** Returns whether a wait for the store leaves a repeat of the last attempt undetermined. */
    boolean hasRepeatInDoubtByWait();

    /** Returns whether the engine, and not the lab, has made a trace of {@code base} fail. */
    boolean hasFailedTrace(Experiment base);

    void recordEvent(Event event);
}
