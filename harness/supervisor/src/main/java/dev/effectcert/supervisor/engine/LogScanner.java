package dev.effectcert.supervisor.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Selects the logs to download. The engine controls names and permissions, and must not be able to fail the scan. */
final class LogScanner {
    static final int MAX_FILES = 10_000;
    private static final long MAX_BYTES_PER_FILE = 1 << 30;
    private static final int MAX_OMISSIONS = 5;

    private record ProcessLogs(Path path, long fileCount) {}

    private final Function<String, Path> resolver;
    private final Map<String, Long> sizes = new TreeMap<>();
    private final List<String> omissions = new ArrayList<>();

    /** {@code resolver} maps a relative path to the file that a download of it would read. */
    LogScanner(Function<String, Path> resolver) {
        this.resolver = resolver;
    }

    LogListing scanDirectories(List<Path> roots) {
        roots.forEach(this::scanRoot);
        return new LogListing(
                sizes,
                omissions.size() <= MAX_OMISSIONS
                        ? omissions
                        : Stream.concat(
                                        omissions.stream().limit(MAX_OMISSIONS),
                                        Stream.of((omissions.size() - MAX_OMISSIONS) + " more omissions"))
                                .toList());
    }

    /** Divides the limit evenly among the processes, so that one with many files displaces no other's. */
    private void scanRoot(Path root) {
        List<ProcessLogs> processes = new ArrayList<>();
        try (Stream<Path> entries = Files.list(root)) {
            entries.forEach(entry ->
                    processes.add(new ProcessLogs(entry, visitFiles(entry, Long.MAX_VALUE, _ -> {}, omissions::add))));
        } catch (IOException | UncheckedIOException e) {
            omissions.add(
                    "cannot list " + root.getFileName() + ": " + e.getClass().getSimpleName());
        }
        processes.sort(Comparator.comparingLong(ProcessLogs::fileCount).thenComparing(ProcessLogs::path));
        long remainingCount = MAX_FILES;
        for (int index = 0; index < processes.size(); index++) {
            ProcessLogs process = processes.get(index);
            long fileCount = Math.min(process.fileCount(), remainingCount / (processes.size() - index));
            remainingCount -= visitFiles(
                    process.path(),
                    fileCount,
                    file -> addFile(root.relativize(file).toString(), file),
                    _ -> {});
            if (fileCount < process.fileCount()) {
                omissions.add("%s has %s files, of which the limit of %s for an agent admits %s"
                        .formatted(process.path().getFileName(), process.fileCount(), MAX_FILES, fileCount));
            }
        }
    }

    /** Returns the number of regular files that {@code visitor} received. */
    private static long visitFiles(Path start, long maxCount, Consumer<Path> visitor, Consumer<String> problems) {
        long[] visitedCount = {0};
        try (Stream<Path> files = Files.find(start, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile())) {
            files.limit(maxCount).forEach(file -> {
                visitor.accept(file);
                visitedCount[0]++;
            });
        } catch (IOException | UncheckedIOException _) {
            problems.accept("a directory of " + start.getFileName() + " is unreadable");
        }
        return visitedCount[0];
    }

    private void addFile(String relativePath, Path file) {
        if (!isDownloadable(relativePath, file)) {
            omissions.add(relativePath + " is unreadable, or its name is not valid UTF-8");
            return;
        }
        long size = file.toFile().length();
        sizes.put(relativePath, Math.min(size, MAX_BYTES_PER_FILE));
        if (size > MAX_BYTES_PER_FILE) {
            omissions.add("%s is cut after %s of its %s bytes".formatted(relativePath, MAX_BYTES_PER_FILE, size));
        }
    }

    private boolean isDownloadable(String relativePath, Path file) {
        try {
            return Files.isReadable(file) && file.equals(resolver.apply(relativePath));
        } catch (InvalidPathException _) {
            return false;
        }
    }
}
