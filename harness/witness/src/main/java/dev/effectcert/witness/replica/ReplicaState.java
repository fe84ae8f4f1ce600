package dev.effectcert.witness.replica;

/** The health of a replica. */
public enum ReplicaState {
    /** It has not heard from both peers since it started, and acknowledges nothing. */
    STALE,
    /** It acknowledges appends, and lacks batches that a peer holds or has not verified its own since it started. */
    REPAIRING,
    /** It holds everything that its peers held when they last responded. */
    CURRENT,
    /** A disk operation has just failed. */
    DISK_FAILING
}
