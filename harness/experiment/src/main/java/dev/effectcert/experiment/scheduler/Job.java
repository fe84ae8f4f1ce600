package dev.effectcert.experiment.scheduler;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.effectcert.evidence.WorkIds;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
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

    private static final int TRACE_PRIORITY = 1;
    private static final int SPECIAL_CELL_PRIORITY = 2;
    private static final int MAX_LENGTH = 16;
    private static final int STEPS_PER_LEASE = 50;
    private static final int LEASES_PER_DEADLINE = 6;
    /** A wait for the real lease ends with a successor, or else at {@code recoveryDeadline}. */
    private static final int LEASES_PER_BOUND = 3;

    /** @param number greater than that of the job which this one replaces */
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

    /** As one of the last jobs it would run alone at the end, so it rather starts early on a cell that then takes no restart. */
    public boolean reservesCell() {
        return runsLast() && !isRestaging() && estimateLength() >= LEASES_PER_DEADLINE;
    }

    public String getCellKind() {
        CellKind kind = experiment.selectCellKind();
        return kind == CellKind.ORDINARY && needsDedicatedCell() ? DEDICATED_CELL_KIND : kind.name();
    }

    public ClockMode getClockMode() {
        return experiment.findClockAction().map(ActionKind::getClockMode).orElse(ClockMode.REAL);
    }

    /**
     * Returns a positive rank, of which lower ones start first. Traces lead, since experiments follow from them, and then the jobs
     * that share a few special cells. Long jobs precede short ones, so that none runs alone at the end.
     */
    public int computePriority() {
        return rankLength(estimateLength());
    }

    /** A batch can take several rounds, and those of its jobs that do not land then run alone, so it counts as a long job. */
    public int computeBatchPriority() {
        return rankLength(estimateLength() + LEASES_PER_DEADLINE);
    }

    private int rankLength(int length) {
        if (traced) {
            return TRACE_PRIORITY;
        }
        if (prioritized || !getCellKind().equals(ORDINARY_CELL_KIND)) {
            return SPECIAL_CELL_PRIORITY;
        }
        // A restaging leaves stale connections, so any other job would restart its hosts.
        int tier = keepsHosts() ? 4 : runsLast() && !reservesCell() ? 3 : 2;
        return tier * MAX_LENGTH - Math.min(length, MAX_LENGTH - 1);
    }

    /** Returns about how many leases the experiment lasts. */
    private int estimateLength() {
        return experiment.injections().stream().mapToInt(Job::estimateLength).sum()
                + experiment.workflow().stepCount() / STEPS_PER_LEASE
                + (experiment.workflow().waitKind() == null ? 0 : 1)
                + (experiment.precondition() == Precondition.SETTLED_STEP ? 1 : 0)
                + (experiment.precondition() == Precondition.SECOND_WORKFLOW ? LEASES_PER_BOUND : 0);
    }

    private static int estimateLength(Injection injection) {
        // These keep the step from the event that would release them, so they last for all of recoveryDeadline.
        boolean timesOut = injection.action() == ActionKind.HOLD_STEP
                || injection.action() == ActionKind.HOLD_STEP_ON_EVERY_HOST
                || injection.action() == ActionKind.STOP_HOST;
        return switch (injection.release()) {
            case AT_ONCE ->
                injection.action() == ActionKind.EXHAUST_RETRIES
                        ? LEASES_PER_DEADLINE
                        : injection.point().kind() == Point.Kind.GATE ? LEASES_PER_BOUND : 0;
            case RECOVERY_DEADLINE, LAST_RETRY -> LEASES_PER_DEADLINE;
            default -> !injection.release().awaitsEvent() ? LEASES_PER_BOUND : timesOut ? LEASES_PER_DEADLINE : 2;
        };
    }
}
