package dev.effectcert.protocol.manifest;

/** Who decides which host runs a step. */
public enum AssignmentKind {
    /** The host whose claim succeeds runs the step. */
    CLAIM,
    /** A service selects the host, and pushes the step to it. */
    SERVER
}
