package dev.effectcert.lab.archive;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Reads a build from an archive that a team made. The client and the lab apply the same rules to it. */
public final class BuildArchive {
    private static final String FINDER_METADATA_DIRECTORY = "__MACOSX";
    private static final Pattern ARCHIVE_NAME = Pattern.compile("(?is).*\\.(zip|tar|tar\\.gz|tgz)");

    /** Uses a build while its files exist. */
    @FunctionalInterface
    public interface BuildHandler<T> {
        T handleBuild(BuildContents contents) throws IOException, InterruptedException;
    }

    private BuildArchive() {}

    /** Passes the build that {@code submit} would send for a manifest or an archive to {@code handler}. */
    public static <T> T readSubmission(Path path, BuildHandler<T> handler) throws IOException, InterruptedException {
        if (!Files.isRegularFile(path) || !ARCHIVE_NAME.matcher(path.toString()).matches()) {
            return handler.handleBuild(UploadPolicy.selectContents(path, BuildScanner.Source.UPLOAD));
        }
        try (ScratchDirectory scratch = ScratchDirectory.createIn(PathUtils.getTempDirectory())) {
            return readBuild(path, null, scratch.resolve("build"), Long.MAX_VALUE, handler);
        }
    }

    /**
     * Extracts {@code archive} as the new {@code directory}, and passes its build to {@code handler}. A refusal calls the
     * directory "archive".
     *
     * @param manifestName null for the default names
     */
    public static <T> T readBuild(
            Path archive, @Nullable String manifestName, Path directory, long maxBytes, BuildHandler<T> handler)
            throws IOException, InterruptedException {
        ArchiveExtractor.extractBuild(archive, directory, maxBytes);
        try {
            Path root = locateRoot(directory);
            Path manifestFile = manifestName == null ? Manifests.locateFile(root) : root.resolve(manifestName);
            FieldChecks checks = new FieldChecks("archive");
            checks.require(
                    !Files.isSymbolicLink(manifestFile),
                    manifestFile.getFileName().toString(),
                    "must be a regular file, but is a symbolic link");
            BuildContents contents = UploadPolicy.selectContents(manifestFile, BuildScanner.Source.ARCHIVE);
            checks.require(contents.countBytes() <= maxBytes, "files", "exceed the limit of " + maxBytes + " bytes");
            return handler.handleBuild(contents);
        } catch (InvalidInputException e) {
            throw new InvalidInputException(String.valueOf(e.getMessage()).replace(directory.toString(), "archive"), e);
        }
    }

    /** The manifest is in the archive's root, or in its only top-level directory. */
    private static Path locateRoot(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            // The tar of macOS adds a file "._NAME" beside the directory NAME.
            List<Path> topLevel = entries.filter(entry -> !entry.endsWith(FINDER_METADATA_DIRECTORY)
                            && !entry.getFileName().toString().startsWith("._"))
                    .limit(2)
                    .toList();
            return topLevel.size() == 1 && Files.isDirectory(topLevel.getFirst(), LinkOption.NOFOLLOW_LINKS)
                    ? topLevel.getFirst()
                    : directory;
        }
    }
}
