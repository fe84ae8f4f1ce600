package dev.effectcert.registry;

/** How far the other two members of the registry can rely on this one. */
public enum MemberState {
    /** Has not loaded its storage and compared it with both peers', so it takes no part in Raft. */
    STALE,
    /** Takes no part in Raft, because its log and a peer's each hold writes that the other lacks. */
    DIVERGED,
    /** Its writes have lately taken over a second each. */
    DISK_SLOW,
    /** Votes, and lacks entries that a peer held when it started. */
    REPAIRING,
    CURRENT
}
