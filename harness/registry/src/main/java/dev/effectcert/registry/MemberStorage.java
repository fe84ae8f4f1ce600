package dev.effectcert.registry;

import dev.effectcert.evidence.stream.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** A member's locked data directory. The format version is a directory name, so corruption cannot alter it. */
final class MemberStorage implements AutoCloseable {
    private static final String FORMAT_PREFIX = "format-";
    private static final int FORMAT_VERSION = 1;
    private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
    private static final int PROBE_BYTES = 1 << 20;
    static final String TRUNCATED_PREFIX = "truncated-";
    private static final Duration TRUNCATED_RETENTION = Duration.ofDays(30);

    private final Path directory;
    private final FileChannel lockFile;

    MemberStorage(Path directory) throws IOException {
        // Coordinator data holds each run's token key.
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        this.directory = directory.toRealPath();
        checkFormatVersion();
        lockFile = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new IOException("another process holds its lock");
        }
        deleteOldTruncatedCopies();
    }

    /** Throws if the disk is full or refuses writes, which is no reason to replace what it holds. */
    void checkWritable() throws IOException {
        Path probeFile = directory.resolve("probe.scratch");
        try {
            FileSync.syncPath(Files.write(probeFile, new byte[PROBE_BYTES]));
        } finally {
            Files.deleteIfExists(probeFile);
        }
    }

    /** Ratis counts all that it loads as flushed, but a killed process leaves unsynced writes in the page cache. */
    void syncRaftDirectory() throws IOException {
        try (Stream<Path> paths = Files.walk(Files.createDirectories(getRaftDirectory()))) {
            for (Path path : paths.toList()) {
                if (String.valueOf(path.getFileName()).startsWith(OPEN_SEGMENT_PREFIX)) {
                    // Linux marks pages clean when their fsync fails, so only another write makes them durable.
                    Files.write(path, Files.readAllBytes(path), StandardOpenOption.WRITE);
                }
                FileSync.syncPath(path);
            }
        }
        FileSync.syncPath(directory);
        FileSync.syncPath(directory.resolve(".."));
    }

    Path getRaftDirectory() {
        return directory.resolve(FORMAT_PREFIX + FORMAT_VERSION);
    }

    Path getScratchFile() {
        return directory.resolve("entries.scratch");
    }

    /** Renames the Raft directory, which keeps it for inspection, and returns its new path. */
    Path quarantineRaftDirectory(String cause) throws IOException {
        return Files.move(getRaftDirectory(), directory.resolve(cause + "-" + System.currentTimeMillis()));
    }

    /** Makes a durable copy of the idle Raft directory, unless one named {@code name} exists, and returns its path. */
    Path copyRaftDirectory(String name) throws IOException {
        Path copy = directory.resolve(name);
        if (Files.notExists(copy)) {
            Path pendingCopy = directory.resolve("copy.scratch");
            FileUtils.deleteFully(pendingCopy);
            try (Stream<Path> paths = Files.walk(getRaftDirectory())) {
                // Closing any descriptor of Ratis's lock file would release the lock.
                List<Path> sources =
                        paths.filter(path -> !path.endsWith("in_use.lock")).toList();
                List<Path> targets = new ArrayList<>();
                for (Path source : sources) {
                    targets.add(Files.copy(
                            source, pendingCopy.resolve(getRaftDirectory().relativize(source))));
                }
                for (Path target : targets) {
                    FileSync.syncPath(target);
                }
            }
            FileSync.replaceFile(pendingCopy, copy);
        }
        return copy;
    }

    /** Each crash of a leader during a write leaves such a copy, so they would fill the disk. */
    private void deleteOldTruncatedCopies() throws IOException {
        try (DirectoryStream<Path> copies = Files.newDirectoryStream(directory, TRUNCATED_PREFIX + "*")) {
            for (Path copy : copies) {
                if (Files.getLastModifiedTime(copy)
                        .toInstant()
                        .isBefore(Instant.now().minus(TRUNCATED_RETENTION))) {
                    FileUtils.deleteFully(copy);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private void checkFormatVersion() throws IOException {
        try (DirectoryStream<Path> formats = Files.newDirectoryStream(directory, FORMAT_PREFIX + "*")) {
            for (Path format : formats) {
                if (!format.equals(getRaftDirectory())) {
                    throw new IOException("it holds " + format.getFileName()
                            + ", but this build reads only format version " + FORMAT_VERSION);
                }
            }
        }
    }
}
