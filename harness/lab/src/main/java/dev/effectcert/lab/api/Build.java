package dev.effectcert.lab.api;

import dev.effectcert.protocol.manifest.Manifest;

/**
 * An uploaded build.
 *
 * @param buildId names this upload in a {@link RunRequest}
 * @param archiveDigest names the stored archive, which holds exactly the files that {@code buildDigest} covers
 * @param manifestName the name of the manifest file in the archive's root
 */
public record Build(String buildId, String archiveDigest, String buildDigest, String manifestName, Manifest manifest) {}
