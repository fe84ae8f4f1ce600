package dev.effectcert.coordinator;

import dev.effectcert.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * How a run ended.
 *
 * @param verdict the registry's value or, unless {@code isPublished}, a {@code runner_blocked} that judges nothing
 * @param abortCause why the run was sealed before its quiet window had passed; it may quote an engine's log
 */
public record RunResult(
        Verdict verdict, boolean isPublished, @Nullable String abortCause) {
    /** Returns the verdict's summary, followed by the cause if the result is unpublished. */
    public String describeVerdict() {
        return isPublished ? verdict.summary() : verdict.summary() + " " + formatUnpublishedCause();
    }

    public String formatUnpublishedCause() {
        return "Cause: " + verdict.requirements().getFirst().message();
    }
}
