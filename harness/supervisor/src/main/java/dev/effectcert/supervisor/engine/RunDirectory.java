package dev.effectcert.supervisor.engine;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.supervisor.clock.ProcessClocks;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.sandbox.SandboxPaths;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;

/** The data directories and the logs of one run's hosts and services. Thread-safe. */
public final class RunDirectory implements AutoCloseable {
    private static final int CHUNK_BYTES = 1 << 20;

    private final Path root;
    /** The output of each process, which the agent writes. It is outside the sandbox, so it never holds a link. */
    private final Path output;

    private final Path logs;
    private final Path data;
    private final ProgramLog programs = new ProgramLog();

    public RunDirectory(Path root) {
        try {
            this.root = Files.createDirectories(root).toRealPath();
            // An unconfined service that drops root must reach its data directory.
            Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx--x--x"));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + root, e);
        }
        output = createDirectory(this.root.resolve("output"));
        logs = createDirectory(this.root.resolve("logs"));
        data = createDirectory(this.root.resolve("data"));
    }

    /** Opens a sandbox that contains {@code buildDirectory} and this run's data and log directories. */
    public Sandbox openSandbox(Isolation isolation, Path buildDirectory, Manifest manifest, int hostCount) {
        try {
            Sandbox sandbox = isolation.openSandbox(
                    new SandboxPaths(buildDirectory, data, logs, createDirectory(root.resolve("sandbox"))),
                    manifest.listImages(),
                    hostCount);
            if (!sandbox.equals(Sandbox.UNCONFINED)) {
                Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
            }
            return sandbox;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    public ProgramLog getPrograms() {
        return programs;
    }

    /** Lists {@code NAME.log} for a process's output, and {@code NAME/...} for the files in its log directory. */
    public LogListing listLogs() {
        return new LogScanner(this::resolveLog).scanDirectories(List.of(output, logs));
    }

    /**
     * Reads a chunk of the log at the relative {@code path}. The chunk is empty at the end of the file. Close the sandbox
     * first, so that no process can replace a directory with a link after the check.
     */
    public byte[] readLog(String path, long offset) {
        try {
            Path file = resolveLog(path);
            if (Path.of(path).isAbsolute() || !file.toRealPath().equals(file) || !Files.isRegularFile(file)) {
                throw new IllegalArgumentException(
                        "path '" + path + "' is a link, a special file or outside the log directory");
            }
            try (SeekableByteChannel channel = Files.newByteChannel(file, LinkOption.NOFOLLOW_LINKS);
                    InputStream input = Channels.newInputStream(channel.position(offset))) {
                return input.readNBytes(CHUNK_BYTES);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log '" + path + "'", e);
        }
    }

    /** Deletes everything but the logs. Close the sandbox first. */
    public void deleteData() throws IOException {
        for (Path directory : List.of(data, root.resolve("sandbox"))) {
            if (Files.exists(directory)) {
                ParallelDeletion.deleteDirectory(directory);
            }
        }
    }

    /** Deletes the directory and its contents. */
    @Override
    public void close() throws IOException {
        PathUtils.deleteDirectory(root);
    }

    ProcessClocks openClocks(Path library, boolean shiftsMonotonic) {
        return new ProcessClocks(library, createClockDirectory(), root, shiftsMonotonic);
    }

    /** It is below the data directories' parent, since a sandbox can write nowhere else. */
    Path createClockDirectory() {
        Path directory = createDirectory(data.resolve(".clocks"));
        return Uncheck.get(
                () -> Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x")));
    }

    /** Returns the directory behind the /tmp of {@code processName}, which counts as its data. */
    Path getScratchDirectory(String processName) {
        return data.resolve(".scratch").resolve(processName);
    }

    Path createDataDirectory(String processName) {
        return createDirectory(data.resolve(processName));
    }

    Path createLogDirectory(String processName) {
        return createDirectory(logs.resolve(processName));
    }

    Path getOutputFile(String processName) {
        return output.resolve(processName + ".log");
    }

    /** Returns the size of the output that all incarnations of {@code processName} have written so far. */
    long measureOutputBytes(String processName) {
        return getOutputFile(processName).toFile().length();
    }

    /** Returns the end of the output that follows {@code startOffset}. */
    String readOutputTail(String processName, long startOffset) {
        byte[] tail = readLog(
                getOutputFile(processName).getFileName().toString(),
                Math.max(startOffset, measureOutputBytes(processName) - CHUNK_BYTES));
        return new String(tail, StandardCharsets.UTF_8);
    }

    private Path resolveLog(String path) {
        return (path.contains("/") ? logs : output).resolve(path);
    }

    /** Leaves an existing entry as it is, even if the engine has replaced the directory with a link. */
    private static Path createDirectory(Path directory) {
        try {
            return Files.createDirectory(directory);
        } catch (FileAlreadyExistsException _) {
            return directory;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + directory, e);
        }
    }
}
