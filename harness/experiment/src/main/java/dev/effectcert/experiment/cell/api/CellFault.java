package dev.effectcert.experiment.cell.api;

import dev.effectcert.plan.Fault;
import java.util.concurrent.CompletableFuture;

/** A fault on the processes of a {@link Cell}. A host or service is under one such fault at a time. Thread-safe. */
public interface CellFault {
    /** Returns the fault as the cell has declared it. */
    Fault getFault();

    /**
     * Completes with true once the fault is in effect, or with false if it was skipped because its target was
     * unavailable. Whether it landed is in the records: a stop lands at the exit, a partition once it holds traffic.
     */
    CompletableFuture<Boolean> getApplication();

    /** Returns whether the end of the fault is recorded. */
    boolean isReverted();

    /** Reverts the fault after its application, and completes once its targets are ready. Idempotent. */
    CompletableFuture<?> healFault();
}
