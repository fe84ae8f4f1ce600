package dev.effectcert.agent.api;

import dev.effectcert.agent.api.TaskEndpoints.LogRequest;
import dev.effectcert.agent.api.TaskEndpoints.Position;
import dev.effectcert.agent.api.TaskEndpoints.SyncCall;
import dev.effectcert.agent.api.TaskEndpoints.SyncResult;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.supervisor.engine.LogListing;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.JsonClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Calls one agent. Every call blocks and is idempotent. It never retries, and throws the exceptions of {@link JsonClient}. */
public record TaskClient(JsonClient client, Address address) {
    private static final int MAX_CONCURRENT_DOWNLOADS = 16;
    private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    /** The agent answers 409 if a later request has overtaken {@code request}. */
    public SyncResult syncTasks(SyncRequest request, @Nullable ClockMarker previousSync) {
        return syncTasks(new SyncCall(request, previousSync, TaskEndpoints.CommitCursor.START));
    }

    public SyncResult syncTasks(SyncCall call) {
        return client.callEndpoint(address, TaskEndpoints.SYNC_TASKS, call, SYNC_TIMEOUT);
    }

    public Position getPosition() {
        return client.callEndpoint(address, TaskEndpoints.GET_POSITION, Empty.INSTANCE, SYNC_TIMEOUT);
    }

    /** The agent answers 422 if it lacks the build, draws another schedule, or has another assignment for the run. */
    public void assignRun(RunAssignment assignment) {
        client.callEndpoint(address, TaskEndpoints.ASSIGN_RUN, assignment, CALL_TIMEOUT);
    }

    /**
     * Copies the logs of the run's tasks on this agent into {@code task-N} below {@code directory}. It fails the confined tasks that
     * still run.
     *
     * @throws IncompleteLogsException after the copy, if the agent left any out
     */
    public void downloadLogs(String runId, Path directory) {
        Path root = directory.toAbsolutePath().normalize();
        LogListing logs = client.callEndpoint(address, TaskEndpoints.LIST_LOGS, runId, CALL_TIMEOUT);
        // A full-size run has many thousands of small files, and each waits for two disks.
        logs.files().entrySet().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_DOWNLOADS, log -> {
                    Path file = root.resolve(log.getKey()).normalize();
                    if (!file.startsWith(root)) {
                        throw new IllegalStateException(
                                "agent " + address + " listed the log '" + log.getKey() + "' outside " + root);
                    }
                    try {
                        downloadLog(runId, log.getKey(), log.getValue(), file);
                        return file;
                    } catch (IOException e) {
                        throw new UncheckedIOException("cannot write " + file, e);
                    }
                }))
                .forEach(_ -> {});
        if (!logs.omissions().isEmpty()) {
            throw new IncompleteLogsException(String.join("; ", logs.omissions()));
        }
    }

    /** Ends the run's tasks, and removes its assignment, directories and logs. */
    public void releaseRun(String runId) {
        client.callEndpoint(address, TaskEndpoints.RELEASE_RUN, runId, CALL_TIMEOUT);
    }

    private void downloadLog(String runId, String path, long size, Path file) throws IOException {
        Files.createDirectories(file.getParent());
        try (OutputStream output = Files.newOutputStream(file)) {
            long offset = 0;
            while (offset < size) {
                byte[] chunk = client.callEndpoint(
                        address, TaskEndpoints.READ_LOG, new LogRequest(runId, path, offset), CALL_TIMEOUT);
                if (chunk.length == 0) {
                    break;
                }
                output.write(chunk);
                offset += chunk.length;
            }
        }
    }
}
