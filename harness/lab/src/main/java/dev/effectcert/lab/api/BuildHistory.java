package dev.effectcert.lab.api;

import dev.effectcert.verdict.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one build digest.
 *
 * @param outcome {@code fail} if any run failed, else {@code pass} if any passed, else {@code blocked} if any was blocked; null before the first verdict
 * @param runs the newest runs and the newest failed runs, up to {@link RunQuery#DEFAULT_LIMIT} of each, newest first
 * @param undecidedFindings the repeats and missing effects that any run could neither excuse nor count
 */
public record BuildHistory(
        String buildDigest,
        @Nullable Outcome outcome,
        boolean certified,
        int runCount,
        List<RunStatus> runs,
        List<String> undecidedFindings) {}
