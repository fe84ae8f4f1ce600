package dev.effectcert.agent;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.experiment.run.Host;
import java.util.List;

/** The processes of one task on this agent, and what they do. One thread calls the methods that block, in the order of this file. */
interface TaskWork extends AutoCloseable {
    /** Blocks. */
    WorkReport runItem(WorkItem item);

    /** Blocks until nothing remains to be done before the quiet window. Returns the items that other tasks must run instead. */
    default List<WorkItem> finishWork() {
        return List.of();
    }

    /** Blocks until the closing workflows have completed, or have had the time for it. */
    void runClosingWorkflows();

    default void allowPhases(int phaseLimit) {}

    default int getPhaseCount() {
        return 0;
    }

    void skipRemainingWork();

    /** Returns whether the processes are gone, so that a quiet window would show nothing. */
    default boolean isStopped() {
        return false;
    }

    /** Returns whether an outage of the lab would now expire waits of the harness that nothing repeats. */
    default boolean isTimeCritical() {
        return false;
    }

    /** Records that the engine did not start, or whatever else a seal without a quiet window needs. */
    default void recordAbort(Progress.Failure failure) {}

    List<Host> listHosts();

    default Progress.Counts getCounts() {
        return new Progress.Counts(0, 0, 0, 0, 0);
    }

    @Override
    void close();
}
