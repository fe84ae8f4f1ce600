package dev.effectcert.experiment.scheduler;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.SurvivedFaults;

/**
 * The work of one cell: to run {@code experiment}, or to trace it.
 *
 * @param required whether a pass needs it to land
 * @param prioritized whether it had a finding in an earlier run, and so precedes the other experiments
 */
public record Job(
        Experiment experiment,
        boolean traced,
        boolean required,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean prioritized) {
    public static final String ORDINARY_CELL_KIND = CellKind.ORDINARY.name();

    private static final int TRACE_PRIORITY = 1;
    private static final int SPECIAL_CELL_PRIORITY = 2;
    private static final int MAX_LENGTH = 16;
    private static final int STEPS_PER_LEASE = 50;
    private static final int LEASES_PER_DEADLINE = 6;
    /** A wait for the real lease ends with a successor, or else at {@code recoveryDeadline}. */
    private static final int LEASES_PER_BOUND = 3;

    public Job(Experiment experiment, boolean traced, boolean required) {
        this(experiment, traced, required, /* prioritized= */ false);
    }

    /** A later job on its cell could restart its hosts, and it would then have to run again. */
    public boolean runsLast() {
        return !traced && !prioritized && SurvivedFaults.runsLast(experiment);
    }

    /** Returns whether this is a survived fault that leaves stale connections, so that the cell's next job restarts its hosts. */
    public boolean isErasedByNextJob() {
        return !traced
                && SurvivedFaults.containsExperiment(experiment)
                && !SurvivedFaults.endsCell(experiment)
                && !runsLast();
    }

    /** As one of the last jobs it would run alone at the end, so it rather starts early on a cell that then takes no restart. */
    public boolean reservesCell() {
        return runsLast() && estimateLength() >= LEASES_PER_DEADLINE;
    }

    public String getCellKind() {
        return experiment.selectCellKind().name();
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
        return (runsLast() && !reservesCell() ? 3 : 2) * MAX_LENGTH - Math.min(length, MAX_LENGTH - 1);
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
