package dev.effectcert.experiment.scheduler;

import dev.effectcert.plan.experiment.Experiment;

/** The work of one cell: to run {@code experiment} once, or to trace it. */
public record Job(Experiment experiment, boolean traced) {
    boolean needsClockCell() {
        return experiment.findClockAction().isPresent();
    }
}
