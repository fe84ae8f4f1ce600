package dev.effectcert.lab.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects builds. A null component matches every build.
 *
 * @param search a part of the engine, version, team or digest, in any letter case
 */
public record BuildQuery(@Nullable String search, @Nullable Boolean certified) {}
