package dev.effectcert.lab.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks for a run of an uploaded build.
 *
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
        @Nullable String idempotencyKey) {}
