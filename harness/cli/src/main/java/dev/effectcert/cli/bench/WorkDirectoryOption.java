package dev.effectcert.cli.bench;

import dev.effectcert.cli.common.OutputDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Option;

/** The option that selects the disk of a benchmark. */
public final class WorkDirectoryOption {
    public interface Task<T> {
        T run(Path directory) throws IOException, InterruptedException;
    }

    // The system's temporary directory may be in memory, where fsync costs nothing.
    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "Holds the benchmark's data, which is kept only after a failure. Default: runs.")
    Path parent = OutputDirectories.DEFAULT_PARENT;

    /** Runs {@code task} in a new directory, and deletes that unless the task throws. */
    public <T> T runTask(Task<T> task) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Files.createDirectories(parent), "bench-")
                .toAbsolutePath();
        T result = task.run(directory);
        PathUtils.deleteDirectory(directory);
        return result;
    }
}
