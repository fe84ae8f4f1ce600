package dev.effectcert.experiment.race;

import dev.effectcert.protocol.Workflow;

/** The calls that races make to the engine. Methods block, and are called from many virtual threads at once. */
public interface RaceDriver {
    /** Returns the workflow as it is sent to hosts. */
    Workflow getWorkflow(int workflow);

    /** Returns whether a host accepted the workflow. */
    boolean startWorkflow(int workflow) throws InterruptedException;

    /** Returns whether {@code host} accepted the dispatch. */
    boolean sendDispatch(int host, int workflow, String dispatchId) throws InterruptedException;

    /** Waits for the workflow, dispatching it again if needed, and returns whether it completed before the timeout. */
    boolean awaitCompletion(int workflow) throws InterruptedException;
}
