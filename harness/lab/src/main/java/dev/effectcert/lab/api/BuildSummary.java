package dev.effectcert.lab.api;

import dev.effectcert.verdict.Outcome;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What all runs of one build say about it.
 *
 * @param submission that of the newest run
 * @param outcome the first of fail, pass, blocked and runner_blocked that any run has
 * @param certified whether a run passed with a certifying profile, and none failed
 */
public record BuildSummary(
        Submission submission,
        Instant lastQueuedAt,
        int runCount,
        @Nullable Outcome outcome,
        boolean certified) {}
