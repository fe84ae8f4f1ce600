package dev.effectcert.plan.experiment;

/** Which clocks of a cell's processes the harness can shift. It is fixed when they start. */
public enum ClockMode {
    /** None: the processes run without a preloaded library. */
    REAL,
    WALL,
    WALL_AND_MONOTONIC
}
