package dev.effectcert.evidence.event;

import java.util.List;
import java.util.stream.Stream;

/** The phases of a run. Every agent finishes one phase before any agent starts the next. */
public enum Phase {
    SERVICES,
    HOSTS,
    /** Control workflows, control races, and canaries through every shard. */
    CONTROLS,
    RACES,
    SCENARIOS,
    /** Only bundles of formats 1 and 2 have it. */
    SERVICE_RESTARTS,
    LOAD,
    /** Every fault is healed, and unfinished workflows get their last chance to complete. */
    HEALING,
    QUIET;

    public static final List<Phase> SEQUENCE =
            Stream.of(values()).filter(phase -> phase != SERVICE_RESTARTS).toList();
}
