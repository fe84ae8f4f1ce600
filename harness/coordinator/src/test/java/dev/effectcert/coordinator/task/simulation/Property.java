package dev.effectcert.coordinator.task.simulation;

/** What the simulation checks. */
enum Property {
    /** Every acknowledged record is in exactly one stored seal. */
    P1,
    /** A pass needs every planned item in a sealed task, and members that ran each phase together. */
    P2,
    /** A seal follows a quiet window of the whole deployment, and a verdict never changes. */
    P3,
    /** Faults change an outcome only to runner_blocked. */
    P4,
    /** The lab's failures are never the engine's, and runner_blocked has a cause. */
    P5,
    VIOLATION_KEPT,
    SEALED_WORK_NOT_REPEATED,
    MAIN_WORK_ISOLATED,
    /** No agent has more main tasks or hosts than it offers. */
    CAPACITY_RESPECTED,
    /** A run that needs a main task says why it has none. Without a working cell, it uses none of its time limit meanwhile. */
    WAIT_EXPLAINED,
    /** A sealed main task has started each workflow of its load once, and those with a fault on the planned member. */
    WORKFLOWS_STARTED_ONCE,
    /** Once the faults end, every run gets a verdict and every deployment is stopped. */
    LIVENESS
}
