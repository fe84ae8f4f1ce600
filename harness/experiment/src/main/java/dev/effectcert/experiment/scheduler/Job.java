package dev.effectcert.experiment.scheduler;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.SurvivedFaults;
import org.jspecify.annotations.Nullable;

/**
 * The work of one cell: to run {@code experiment}, or to trace it.
 *
 * @param required whether a pass needs it to land
 * @param prioritized whether it had a finding in an earlier run, and so precedes the other experiments
 * @param rerun null unless a cell has passed this job on, because that cell's attempts do not suffice
 */
public record Job(
        Experiment experiment,
        boolean traced,
        boolean required,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean prioritized,
        @Nullable Rerun rerun) {
    public static final String ORDINARY_CELL_KIND = CellKind.ORDINARY.name();
    /** A cell that takes one job, and so may restart its hosts without erasing another fault. */
    public static final String DEDICATED_CELL_KIND = "DEDICATED";

    /** Why a job runs again. Its {@code number} is greater than that of the job which it replaces. */
    public record Rerun(Kind kind, int number) {
        public enum Kind {
            /** Runs like the planned job, whose attempts have turned out to give no coverage. */
            CORRECTION,
            /** Runs a survived fault on the hosts as they are, so that they keep what earlier faults left in their memory. */
            RESTAGING,
            /** Runs a survived fault as the only job of a cell, whose hosts restart after misses. */
            DEDICATED_RESTAGING
        }
    }

    public Job(Experiment experiment, boolean traced, boolean required) {
        this(experiment, traced, required, /* prioritized= */ false);
    }

    public Job(Experiment experiment, boolean traced, boolean required, boolean prioritized) {
        this(experiment, traced, required, prioritized, null);
    }

    public Job createRerun(Rerun.Kind kind) {
        return new Job(
                experiment,
                traced,
                required,
                prioritized && kind == Rerun.Kind.CORRECTION,
                new Rerun(kind, getRerunNumber() + 1));
    }

    public int getRerunNumber() {
        return rerun == null ? 0 : rerun.number();
    }

    /** Returns whether only those of its attempts count whose hosts keep running. */
    public boolean isRestaging() {
        return rerun != null && rerun.kind() != Rerun.Kind.CORRECTION;
    }

    public boolean keepsHosts() {
        return rerun != null && rerun.kind() == Rerun.Kind.RESTAGING;
    }

    public boolean needsDedicatedCell() {
        return rerun != null && rerun.kind() == Rerun.Kind.DEDICATED_RESTAGING;
    }

    /** Returns the id of its result among those of a cell. */
    public String computeResultId() {
        if (traced) {
            return WorkIds.forTrace(experiment);
        }
        return isRestaging() ? WorkIds.forRestaging(experiment) : WorkIds.forExperiment(experiment);
    }

    /** A later job on its cell could restart its hosts, and it would then have to run again. */
    public boolean runsLast() {
        return isRestaging() ? keepsHosts() : !traced && !prioritized && SurvivedFaults.runsLast(experiment);
    }

    public JobTier getTier() {
        if (keepsHosts()) {
            return JobTier.RESTAGING;
        }
        return runsLast() ? JobTier.SURVIVED : JobTier.RESTARTING;
    }

    public String getCellKind() {
        CellKind kind = experiment.selectCellKind();
        return kind == CellKind.ORDINARY && needsDedicatedCell() ? DEDICATED_CELL_KIND : kind.name();
    }

    public ClockMode getClockMode() {
        return experiment.findClockAction().map(ActionKind::getClockMode).orElse(ClockMode.REAL);
    }
}
