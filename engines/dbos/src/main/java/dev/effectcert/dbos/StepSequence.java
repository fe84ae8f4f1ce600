package dev.effectcert.dbos;

import java.time.Instant;

/** The workflows' interface, of which DBOS creates a proxy. */
public interface StepSequence {
    /** Runs the steps of the {@link dev.effectcert.protocol.Workflow} in {@code workflowJson}, in order. */
    void runSteps(String workflowJson);

    /** Runs one tick of the {@link dev.effectcert.protocol.RecurringSchedule} in the string {@code scheduleJson}. */
    void runTick(Instant dueTime, Object scheduleJson);
}
