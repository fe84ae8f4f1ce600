package dev.effectcert.lab.api;

import org.jspecify.annotations.Nullable;

/** What a team asked for. Reruns share the submission of the run that they repeat. */
public record Submission(
        String team,
        String engine,
        @Nullable String engineVersion,
        String buildDigest,
        String profile,
        int hosts,
        int steps,
        long seed) {}
