package dev.effectcert.protocol.manifest;

/** An optional engine feature. Scenarios and experiments that need it are planned only when it is declared. */
public enum Capability {
    PARALLEL_BRANCHES,
    /** Hosts connect to each other through the peer proxy. */
    PEER_LINKS,
    /** The engine runs a step again after its body has failed. */
    STEP_RETRIES,
    /** A step can be due some time after its dependencies. */
    TIMERS,
    /** A step can wait for a signal from the client. */
    SIGNALS,
    /** A recurring trigger runs a step at each tick. */
    SCHEDULES,
    /** A workflow can start another, and wait for its completion. */
    CHILD_WORKFLOWS
}
