package dev.effectcert.plan.experiment;

import java.util.EnumSet;
import java.util.Set;

/**
 * Selects the experiments that must land once on hosts that then keep running until the seal. A fault can arm a late
 * duplicate in a host's memory, which any later restart would erase.
 */
public final class SurvivedFaults {
    private static final Set<ActionKind> HOST_EXITS = EnumSet.of(
            ActionKind.CRASH_HOST,
            ActionKind.STOP_HOST,
            ActionKind.STOP_HOST_BEFORE_ACK,
            ActionKind.RESTART_OTHER_HOST,
            ActionKind.STOP_OTHER_HOST,
            ActionKind.STOP_ALL_HOSTS,
            ActionKind.CRASH_ALL_HOSTS);
    private static final Set<ActionKind> IDLE_CONNECTION_ENDS =
            EnumSet.of(ActionKind.RESET_CONNECTIONS, ActionKind.CRASH_SERVICES);

    private SurvivedFaults() {}

    /** The other preconditions and the repetitions stage the same actions at the same points again. */
    public static boolean containsExperiment(Experiment experiment) {
        return experiment.injections().size() == 1
                && !HOST_EXITS.contains(experiment.injections().getFirst().action())
                && (experiment.selectCellKind() == CellKind.ORDINARY
                        || experiment.selectCellKind() == CellKind.MEMBER_FAULTS)
                && experiment.repetition() == null
                && (experiment.precondition() == Precondition.NONE
                        || experiment.precondition() == Precondition.CONTENDED
                        || experiment.precondition() == Precondition.BRANCHES_AT_GATES);
    }

    /** Returns whether {@code experiment} is among these and is the last on its cell, which a later failover could keep from repeating it. */
    public static boolean endsCell(Experiment experiment) {
        return containsExperiment(experiment) && experiment.selectCellKind() == CellKind.MEMBER_FAULTS;
    }

    /** Returns whether {@code experiment} is among these and is expected to cause no restart. If it runs last, it runs once. */
    public static boolean runsLast(Experiment experiment) {
        return containsExperiment(experiment)
                && !endsCell(experiment)
                && !IDLE_CONNECTION_ENDS.contains(
                        experiment.injections().getFirst().action());
    }
}
