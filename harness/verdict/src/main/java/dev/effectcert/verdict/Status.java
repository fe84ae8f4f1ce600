package dev.effectcert.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/** The result of one requirement, in order of precedence among its findings. */
public enum Status {
    /** Intact records prove a violation. */
    UNMET,
    /** The harness or its evidence is unsound. */
    @JsonProperty("runner_blocked")
    RUNNER_BLOCKED,
    /** The harness is sound, but the condition was never shown. */
    UNOBSERVABLE,
    /** The condition was shown to hold, and its control fired. */
    MET,
    /** A fact in the manifest ruled the requirement out before the run. */
    INAPPLICABLE;

    /** Returns the spelling in {@code verdict.json}, such as {@code runner_blocked}. */
    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
