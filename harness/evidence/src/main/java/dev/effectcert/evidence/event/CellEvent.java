package dev.effectcert.evidence.event;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import java.util.List;

/**
 * A cell is a small deployment on one agent, with its own services and data. Its hosts, workflows, steps and faults are
 * numbered from 0, and its plan consists of the declarations among its records.
 */
public sealed interface CellEvent extends Event {
    /**
     * The envelope of every event of a cell, the others of this interface included. Readers of the main deployment see
     * only the envelope.
     *
     * @param cell unique within the run
     */
    record InCell(int cell, Event event) implements CellEvent {}

    /** The first record of a cell, before its services start. */
    record CellStarted(int hostCount) implements CellEvent {}

    /**
     * Recorded before any other record names the workflow or its steps.
     *
     * @param workflowId the id under which the engine knows the workflow
     */
    record WorkflowDeclared(PlannedWorkflow workflow, String workflowId, List<Integer> gatedSteps)
            implements CellEvent {}

    /** Recorded before any other record names the fault. */
    record FaultDeclared(Fault fault) implements CellEvent {}

    /** Recorded before the processes of a cell are killed ahead of the seal. It takes no part in the quiet window. */
    record CellStopped(String cause) implements CellEvent {}
}
