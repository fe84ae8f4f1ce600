package dev.effectcert.lab.store;

import dev.effectcert.lab.archive.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps recently requested archives on a coordinator's disk. Concurrent requests for one share its loading. Thread-safe. */
public final class ArchiveCache {
    private static final Duration RETENTION = Duration.ofMinutes(2);

    /** Supplies an archive that is not cached. */
    @FunctionalInterface
    public interface Source {
        /** Creates {@code archive}. {@code workDirectory} is empty, and is deleted afterwards. */
        void writeArchive(Path archive, Path workDirectory) throws IOException, InterruptedException;
    }

    private final Path scratchParent;
    private final Path directory;
    private final Set<Path> loadingFiles = new HashSet<>();

    public ArchiveCache(Path scratchParent) {
        this.scratchParent = scratchParent;
        directory = scratchParent.resolve("cache");
    }

    /** Returns the file of {@code key}, which the caller opens at once. */
    public Path loadArchive(String key, Source source) throws IOException, InterruptedException {
        Path file = Files.createDirectories(directory).resolve(key);
        if (beginLoading(file)) {
            try (ScratchDirectory scratch = ScratchDirectory.createIn(scratchParent)) {
                Path archive = scratch.resolve("archive");
                source.writeArchive(archive, Files.createDirectory(scratch.resolve("work")));
                touchFile(archive);
                Files.move(archive, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                endLoading(file);
            }
        }
        return file;
    }

    public synchronized void evictArchives() throws IOException {
        Instant threshold = Instant.now().minus(RETENTION);
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            for (Path file : files.toList()) {
                if (Files.getLastModifiedTime(file).toInstant().isBefore(threshold)) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Returns false if {@code file} is cached, and true if the caller must load it. */
    private synchronized boolean beginLoading(Path file) throws InterruptedException {
        while (loadingFiles.contains(file)) {
            wait();
        }
        return !touchFile(file) && loadingFiles.add(file);
    }

    private synchronized void endLoading(Path file) {
        loadingFiles.remove(file);
        notifyAll();
    }

    /** Defers the eviction of {@code file}, and returns whether it exists. */
    private static boolean touchFile(Path file) {
        return file.toFile().setLastModified(System.currentTimeMillis());
    }
}
