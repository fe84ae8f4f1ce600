package dev.effectcert.experiment.cell;

import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;

/** A cell as its {@link CellPool} sees it. Its methods block, and one thread calls them at a time. */
interface ExperimentCell {
    /** Returns false if the cell did not start, in which case it has been stopped. */
    boolean startCell();

    /** First restarts the hosts that may have stale connections. */
    JobResult runJob(Job job);

    /** Runs an experiment on the hosts as they are, so that they keep what earlier faults left in their memory. */
    JobResult restageJob(Job job);

    /** Returns whether a further job may run. */
    boolean isReusable();

    /** Returns whether it is not reusable only because of a failover, which may be irreversible. That is no loss of a cell. */
    default boolean hasFailedOver() {
        return false;
    }

    boolean isStopped();

    void stopCell(String cause);
}
