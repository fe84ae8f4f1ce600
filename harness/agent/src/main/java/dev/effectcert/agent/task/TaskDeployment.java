package dev.effectcert.agent.task;

import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;

/** The processes, gateway and streams of one task on this agent. No method blocks or throws: a failure shows in the status. */
public interface TaskDeployment {
    /** Queues {@code item} behind the earlier ones. */
    void addItem(WorkItem item);

    /** Lets main work start up to {@code phaseLimit} phases. */
    void allowPhases(int phaseLimit);

    /** Ends the items early. Each still gets a report. */
    void skipWork();

    /** Starts the quiet window. Called once, when every member has reported every item. */
    void startQuietWindow();

    /** Holds all further requests, if the window is still full once every request that has arrived or was held is recorded. */
    void prepareSeal();

    void abortSeal();

    /** Closes the streams of a prepared seal. */
    void commitSeal();

    /** Records the abort, and closes the streams at once. The task then gives no coverage. Idempotent. */
    void abortTask();

    TaskStatus getStatus();

    /** Kills the processes. It leaves open streams open, because a closed one proves a seal. */
    void stopDeployment();
}
