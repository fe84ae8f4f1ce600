package dev.effectcert.supervisor.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The directories of one run. All exist and are absolute.
 *
 * @param build read-only for the engine
 * @param data the parent of each process's data directory
 * @param logs the parent of each process's log directory
 * @param scratch an empty directory for the sandbox's mount point, images, /tmp and /dev/shm
 */
public record SandboxPaths(Path build, Path data, Path logs, Path scratch) {
    static final List<Path> TEMPORARY_DIRECTORIES = List.of(Path.of("/tmp"), Path.of("/dev/shm"));

    /** Creates the directories of a trial below {@code directory}. Its build is the JDK. */
    static SandboxPaths createTrialPaths(Path directory) throws IOException {
        return new SandboxPaths(
                Path.of(System.getProperty("java.home")),
                Files.createDirectory(directory.resolve("data")),
                Files.createDirectory(directory.resolve("logs")),
                Files.createDirectory(directory.resolve("scratch")));
    }

    /** Returns the directory of the machine that backs one of the {@link #TEMPORARY_DIRECTORIES}. */
    Path locateTemporaryDirectory(Path target) {
        return scratch.resolve(target.getFileName());
    }

    List<Path> listDataDirectories() {
        return Stream.concat(Stream.of(data), TEMPORARY_DIRECTORIES.stream().map(this::locateTemporaryDirectory))
                .toList();
    }
}
