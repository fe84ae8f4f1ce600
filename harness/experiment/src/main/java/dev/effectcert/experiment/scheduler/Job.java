package dev.effectcert.experiment.scheduler;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.SurvivedFaults;

/** The work of one cell: to run {@code experiment} once, or to trace it. */
public record Job(Experiment experiment, boolean traced) {
    /** A later job on its cell could restart its hosts, and it would then have to run again. */
    boolean runsLast() {
        return !traced && SurvivedFaults.runsLast(experiment);
    }

    boolean needsClockCell() {
        return experiment.findClockAction().isPresent();
    }
}
