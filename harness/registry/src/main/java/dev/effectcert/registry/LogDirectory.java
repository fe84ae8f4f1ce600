package dev.effectcert.registry;

import dev.effectcert.evidence.stream.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory in which Ratis creates and renames log segments, and which it never fsyncs. Owned by the log worker. */
final class LogDirectory {
    private final Path directory;
    private @Nullable Version syncedVersion;

    /** The time alone is too coarse, and the names alone miss a segment that was truncated away and created again. */
    private record Version(FileTime modifiedTime, List<Path> files) {}

    LogDirectory(Path directory) {
        this.directory = directory;
    }

    /** An fsync with every entry would double the commit latency. */
    void syncIfChanged() throws IOException {
        Version version = readVersion();
        if (!version.equals(syncedVersion)) {
            FileSync.syncPath(directory);
            // Ratis creates the parent too, and renames a received snapshot into it.
            FileSync.syncPath(directory.resolve(".."));
            FileSync.syncPath(directory.resolve("../.."));
            syncedVersion = version;
        }
    }

    private Version readVersion() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return new Version(Files.getLastModifiedTime(directory), files.toList());
        }
    }
}
