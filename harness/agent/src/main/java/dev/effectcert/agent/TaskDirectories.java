package dev.effectcert.agent;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.supervisor.engine.LogListing;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.transport.HttpStatusException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of one run on this agent, which outlast the agent's process. A main task has {@code task-N}. Cells share {@code
 * cells-N}, to which the {@code task-N} of each is a link.
 */
record TaskDirectories(Path root) {
    private static final Logger LOG = LoggerFactory.getLogger(TaskDirectories.class);
    private static final Pattern CELL_LOG = Pattern.compile("cell-(\\d{1,9})-.*", Pattern.DOTALL);
    private static final Pattern WORKSPACE_NAME = Pattern.compile("(?:task|cells)-\\d+");
    private static final Pattern LOG_PATH = Pattern.compile("(" + WORKSPACE_NAME + ")/(.+)", Pattern.DOTALL);

    static TaskDirectories locateRun(Path dataDirectory, String runId) {
        if (!runId.matches("[A-Za-z0-9-]{1,128}")) {
            throw new HttpStatusException(
                    422, "runId must be 1 to 128 letters, digits or hyphens, got '" + runId + "'");
        }
        return new TaskDirectories(dataDirectory.resolve(runId));
    }

    /** Deletes all but the logs of every task below {@code dataDirectory}, as a crash of the agent leaves them. No task may be running. */
    static void deleteAbandonedData(Path dataDirectory) {
        for (Path runRoot : listDirectories(dataDirectory)) {
            for (Path workspace : listDirectories(runRoot)) {
                try {
                    if (WORKSPACE_NAME
                            .matcher(workspace.getFileName().toString())
                            .matches()) {
                        new RunDirectory(workspace).deleteData();
                    }
                } catch (IOException | UncheckedIOException e) {
                    LOG.warn("Cannot delete the data in {}", workspace, e);
                }
            }
        }
    }

    /** Throws if any process of this agent has had the task, since a second would write its streams again from sequence 0. */
    Path claimMainTask(int taskNumber) {
        return Uncheck.get(() -> Files.createDirectory(createRoot().resolve(formatTask(taskNumber))));
    }

    /** Throws as {@link #claimMainTask} does. */
    void claimCellTask(int taskNumber, Path workspace) {
        Uncheck.run(() -> Files.createSymbolicLink(root.resolve(formatTask(taskNumber)), workspace.getFileName()));
    }

    Path claimCellWorkspace(int firstTaskNumber) {
        return Uncheck.get(() -> Files.createDirectory(createRoot().resolve("cells-" + firstTaskNumber)));
    }

    /** Lists each log below the directory of its task. */
    LogListing listLogs() {
        if (predatesTasks()) {
            return new RunDirectory(root).listLogs();
        }
        Map<String, Long> files = new TreeMap<>();
        List<String> omissions = new ArrayList<>();
        for (Path workspace : listDirectories(root)) {
            LogListing logs = new RunDirectory(workspace).listLogs();
            logs.files().forEach((name, size) -> files.put(findOwner(workspace, name) + "/" + name, size));
            omissions.addAll(logs.omissions());
        }
        return new LogListing(files, omissions);
    }

    byte[] readLog(String path, long offset) {
        if (predatesTasks()) {
            return new RunDirectory(root).readLog(path, offset);
        }
        Matcher parts = LOG_PATH.matcher(path);
        if (!parts.matches() || !Files.isDirectory(root.resolve(parts.group(1)))) {
            throw new HttpStatusException(404, "path '" + path + "' names no log of a task on this agent");
        }
        return new RunDirectory(root.resolve(parts.group(1))).readLog(parts.group(2), offset);
    }

    void deleteAll() throws IOException {
        if (Files.exists(root)) {
            PathUtils.deleteDirectory(root);
        }
    }

    /** A run that was published before an upgrade to version 0.5.0 has one directory of logs. */
    private boolean predatesTasks() {
        return Files.isDirectory(root.resolve("logs"));
    }

    private Path createRoot() throws IOException {
        // An unconfined service that drops root must reach its data directory.
        return Files.setPosixFilePermissions(
                Files.createDirectories(root), PosixFilePermissions.fromString("rwx--x--x"));
    }

    private static List<Path> listDirectories(Path parent) {
        if (Files.notExists(parent)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(parent)) {
            return entries.filter(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + parent, e);
        }
    }

    /** The engine can create a log with any name, so that alone does not show its task. */
    private Path findOwner(Path workspace, String logName) {
        Matcher cell = CELL_LOG.matcher(logName);
        Path link = cell.matches() ? root.resolve(formatTask(Integer.parseInt(cell.group(1)))) : workspace;
        boolean isOwner = Files.exists(link) && Uncheck.apply(Files::isSameFile, link, workspace);
        return (isOwner ? link : workspace).getFileName();
    }

    private static String formatTask(int taskNumber) {
        return RunDescription.formatTaskDirectory(taskNumber);
    }
}
