package dev.effectcert.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;

/** The result of a run, in order of precedence: the first that any requirement asks for applies. */
public enum Outcome {
    FAIL(1),
    @JsonProperty("runner_blocked")
    RUNNER_BLOCKED(3),
    BLOCKED(2),
    PASS(0);

    private final int exitCode;

    Outcome(int exitCode) {
        this.exitCode = exitCode;
    }

    /** Rolls up {@code statuses}. A set in which nothing was shown to hold is never a pass. */
    public static Outcome fromStatuses(List<Status> statuses) {
        if (statuses.contains(Status.UNMET)) {
            return FAIL;
        }
        if (statuses.contains(Status.RUNNER_BLOCKED)) {
            return RUNNER_BLOCKED;
        }
        if (statuses.contains(Status.UNOBSERVABLE)) {
            return BLOCKED;
        }
        return statuses.contains(Status.MET) ? PASS : RUNNER_BLOCKED;
    }

    public int getExitCode() {
        return exitCode;
    }

    /** Returns the spelling in {@code verdict.json}, such as {@code runner_blocked}. */
    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
