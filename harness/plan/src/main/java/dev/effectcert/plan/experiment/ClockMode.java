package dev.effectcert.plan.experiment;

/** Which clocks of a cell's processes the harness can shift. It is fixed when they start. */
public enum ClockMode {
    /** None: the processes run without a preloaded library. */
    REAL,
    /** The hosts' wall clocks. Some services do not start with the library, so they run without it. */
    HOST_WALL,
    WALL,
    WALL_AND_MONOTONIC;

    /** The recorded cause of a missed shift on an agent that has only {@link #REAL}. The judge matches it in stored evidence. */
    public static final String MISSING_LIBRARY = "libfaketime is not installed on the agent";
}
