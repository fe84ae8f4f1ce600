package dev.effectcert.verdict.result;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Status;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What becomes of a finding whose task gives no coverage, so that another task repeats its work. */
public enum Retention {
    COUNTED,
    /** The verdict lists it, and the other task's attempt decides. */
    UNDECIDED,
    DISCARDED;

    private static final Set<Reason> REPEATS = Set.of(
            Reason.UNJUSTIFIED_REPEAT,
            Reason.UNDETERMINED_REPEAT,
            Reason.UNDECLARED_SETTING,
            Reason.REPEAT_DURING_LAB_NOISE);

    /** The loss of an agent can cause these. */
    private static final Set<Reason> ABANDONMENTS = Set.of(Reason.ENGINE_NOT_STARTED, Reason.RUN_ABANDONED);

    /** Returns whether {@code reason} counts whichever records are missing. A check that failed may have missed such a finding. */
    public static boolean isUnconditional(Reason reason) {
        return reason == Reason.CHECKER_FAILED
                || (ResultTable.PROVEN_BY_PRESENCE.contains(reason) && !ABANDONMENTS.contains(reason));
    }

    /** Returns whether {@code reason} is that of a repeat which a further record could explain. */
    public static boolean isExcusableRepeat(Reason reason) {
        return REPEATS.contains(reason);
    }

    /**
     * A finding that rests on the end of a deployment, such as an unfinished workflow, never counts.
     *
     * @param hasAllLossRecords tells whether every record that could excuse the finding's step is in the evidence
     */
    public static Retention classifyFinding(Finding finding, BooleanSupplier hasAllLossRecords) {
        Reason reason = finding.reason();
        if (isUnconditional(reason)) {
            return COUNTED;
        }
        if (finding.step() == null) {
            return DISCARDED;
        }
        if (reason == Reason.LOST_EFFECT || reason == Reason.UNDETERMINED_LOSS) {
            // The effect may be among the records that were never stored, or in an outbox that was never drained.
            return UNDECIDED;
        }
        boolean isListed = REPEATS.contains(reason) || reason.getStatus() == Status.UNMET;
        if ((isListed || ResultTable.INDEPENDENT_OF_STALLS.contains(reason)) && hasAllLossRecords.getAsBoolean()) {
            return COUNTED;
        }
        return isListed ? UNDECIDED : DISCARDED;
    }
}
