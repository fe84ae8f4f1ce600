package dev.effectcert.lab.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks for a run of an uploaded build.
 *
 * @param upgradeFromBuildId the {@code buildId} of the previous release, which adds the experiments of an upgrade
 * @param profile the name of a built-in profile; {@code certification} if both it and {@code profileYaml} are null
 * @param profileYaml the content of a profile file
 * @param seed random if null
 * @param idempotencyKey a team's requests with one key create one run
 */
public record RunRequest(
        @Nullable String buildId,
        @Nullable String profile,
        @Nullable String profileYaml,
        @Nullable Long seed,
        @Nullable String idempotencyKey,
        @Nullable String upgradeFromBuildId) {
    public RunRequest(
            @Nullable String buildId,
            @Nullable String profile,
            @Nullable String profileYaml,
            @Nullable Long seed,
            @Nullable String idempotencyKey) {
        this(buildId, profile, profileYaml, seed, idempotencyKey, null);
    }
}
