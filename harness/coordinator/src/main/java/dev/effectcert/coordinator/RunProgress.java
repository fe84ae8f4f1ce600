package dev.effectcert.coordinator;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A run's progress over all agents, for display.
 *
 * @param stage the lower-case name of an agent phase, or {@code aborting}, {@code judging}, {@code publishing}
 *     or {@code reporting}
 * @param quietRemaining null outside the quiet phase
 * @param remaining the expected time until the verdict, with the quiet window; null before the first poll and after the last seal
 * @param provisionalViolation the first violation in the evidence so far; only the verdict is final
 * @param outcome that of the published verdict, while the reports are written and the logs collected
 */
public record RunProgress(
        String stage,
        Progress.Counts counts,
        @Nullable Duration quietRemaining,
        @Nullable Duration remaining,
        @Nullable Finding provisionalViolation,
        @Nullable Outcome outcome) {
    /** The progress before any agent has been polled. */
    public static final RunProgress STARTING =
            new RunProgress("starting", new Progress.Counts(0, 0, 0, 0, 0), null, null, null, null);

    public static RunProgress createPublished(Progress.Counts counts, Outcome outcome) {
        return new RunProgress("reporting", counts, null, null, null, outcome);
    }
}
