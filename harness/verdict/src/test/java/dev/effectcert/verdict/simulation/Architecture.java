package dev.effectcert.verdict.simulation;

/** How the hosts reach their store. Each but {@link #PLAIN} is effectively-once, and has the workflow ids that a proxy would see. */
enum Architecture {
    /** One store, and a new connection for each request. */
    PLAIN,
    /** One store, whose idle connections stay in each host's pool. */
    POOLED,
    /** Three members share one table. A host uses one of them until a request fails. */
    MEMBERS,
    /** As {@link #MEMBERS}, but they push each step. Its host responds at once, and renews a lease through its own member. */
    PUSHED_LEASES,
    /** As {@link #PUSHED_LEASES}, but the call stays open, and the step is lost with it. */
    OPEN_CALLS;

    int countMembers() {
        return this == PLAIN || this == POOLED ? 1 : 3;
    }

    boolean pushesSteps() {
        return this == PUSHED_LEASES || this == OPEN_CALLS;
    }
}
