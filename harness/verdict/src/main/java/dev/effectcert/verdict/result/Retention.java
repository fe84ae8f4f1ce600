package dev.effectcert.verdict.result;

import dev.effectcert.verdict.Reason;
import java.util.Set;

/** What a finding counts for, even if its task ends early or another task repeats its work. */
public enum Retention {
    /** It is final. */
    COUNTED,
    /** A missing record could refute it. The verdict lists it, and the run cannot pass. */
    UNDECIDED,
    /** It rests on the end of its deployment, as an unfinished workflow does, and counts only if that deployment does. */
    DISCARDED;

    /** The loss of an agent can cause these. */
    private static final Set<Reason> ABANDONMENTS = Set.of(Reason.ENGINE_NOT_STARTED, Reason.RUN_ABANDONED);

    /** Returns whether {@code reason} counts whichever records are missing. A check that failed may have missed such a finding. */
    public static boolean isUnconditional(Reason reason) {
        return reason == Reason.CHECKER_FAILED
                || (ResultTable.PROVEN_BY_PRESENCE.contains(reason) && !ABANDONMENTS.contains(reason));
    }
}
