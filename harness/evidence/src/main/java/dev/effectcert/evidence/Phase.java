package dev.effectcert.evidence;

/** The phases of a run. Every agent finishes one phase before any agent starts the next. */
public enum Phase {
    SERVICES,
    HOSTS,
    /** Control workflows, control races, and canaries through every shard. */
    CONTROLS,
    RACES,
    SCENARIOS,
    SERVICE_RESTARTS,
    LOAD,
    /** Every fault is healed, and unfinished workflows get their last chance to complete. */
    HEALING,
    QUIET
}
