package dev.effectcert.lab.api;

import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * What the lab would store of an archive.
 *
 * @param paths the build's files and links, relative to the manifest's directory
 * @param archivePaths the entries of the archive that hold the content of those files
 * @param checkedArchivePaths those that must not be uploaded if their content matches {@code credentialPattern}
 */
public record BuildPreview(
        String engine,
        @Nullable String engineVersion,
        SortedSet<String> paths,
        SortedSet<String> omittedPaths,
        SortedSet<String> archivePaths,
        long byteCount,
        SortedSet<String> checkedArchivePaths,
        String credentialPattern,
        List<ProfileOffer> profiles) {}
