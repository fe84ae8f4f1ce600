package dev.effectcert.plan.experiment;

/** How the processes of a cell were started. Each special kind can change an engine's behaviour, so only the experiments that need it run there. */
public enum CellKind {
    ORDINARY,
    /** Its hosts start as the previous build, and it runs one experiment. */
    UPGRADE,
    /** It starts like an ordinary one. Any of its experiments may end it with a failover, before it could repeat another. */
    MEMBER_FAULTS,
    HOST_WALL_CLOCK,
    WALL_CLOCK,
    WALL_AND_MONOTONIC_CLOCK,
    /** Each crash drops the unsynced writes in the data directory of its process. */
    POWER_LOSS
}
