package dev.effectcert.experiment.scheduler;

import java.util.List;

/** The run's {@link ExperimentScheduler}, as any of its agents sees it. */
public interface JobSource {
    /** Reports results, and takes up to {@code idleCellCount} jobs. Blocks. Repeating a request repeats its reply. */
    Reply exchangeJobs(Request request);

    /** {@code sequence} numbers the requests of {@code agent}, which sends one at a time. */
    record Request(int agent, long sequence, List<JobResult> results, int idleCellCount) {}

    /**
     * The jobs that the agent must now run.
     *
     * @param queuedCount the jobs that still wait for a cell
     * @param finished whether no job waits or runs on any agent
     */
    record Reply(List<Job> jobs, int queuedCount, boolean finished) {}
}
