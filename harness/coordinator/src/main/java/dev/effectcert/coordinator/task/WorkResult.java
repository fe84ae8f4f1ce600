package dev.effectcert.coordinator.task;

/** What the judge makes of one attempt at a work item. */
public enum WorkResult {
    PASSED,
    VIOLATED,
    BLOCKED,
    /** A process of the engine failed. Only a second such result makes that the engine's doing. */
    PROCESS_FAILED,
    /** Noise touched the attempt, or its evidence is incomplete. */
    INCONCLUSIVE
}
