package dev.effectcert.lab.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects runs. A null component matches every run.
 *
 * @param before only runs that follow the run with this id in the listing, which is newest first
 * @param ended whether the run is past the states queued and running
 */
public record RunQuery(
        @Nullable String team,
        @Nullable String buildDigest,
        @Nullable RunState state,
        @Nullable String before,
        int limit,
        @Nullable Boolean ended) {
    public static final int DEFAULT_LIMIT = 100;
    public static final int MAX_LIMIT = 1000;

    public RunQuery(
            @Nullable String team,
            @Nullable String buildDigest,
            @Nullable RunState state,
            @Nullable String before,
            int limit) {
        this(team, buildDigest, state, before, limit, null);
    }
}
