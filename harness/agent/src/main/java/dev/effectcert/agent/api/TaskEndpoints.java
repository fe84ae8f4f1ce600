package dev.effectcert.agent.api;

import dev.effectcert.agent.api.task.StreamCommit;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.supervisor.engine.LogListing;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The wire form of {@link TaskClient}. */
public final class TaskEndpoints {
    public static final Endpoint<SyncCall, SyncResult> SYNC_TASKS =
            new Endpoint<>("/agent/v2/sync-tasks", SyncCall.class, SyncResult.class);
    public static final Endpoint<Empty, Position> GET_POSITION =
            new Endpoint<>("/agent/v2/get-position", Empty.class, Position.class);
    public static final Endpoint<RunAssignment, Empty> ASSIGN_RUN =
            new Endpoint<>("/agent/v2/assign-run", RunAssignment.class, Empty.class);
    public static final Endpoint<String, LogListing> LIST_LOGS =
            new Endpoint<>("/agent/v2/list-logs", String.class, LogListing.class);
    public static final Endpoint<LogRequest, byte[]> READ_LOG =
            new Endpoint<>("/agent/v2/read-log", LogRequest.class, byte[].class);
    public static final Endpoint<String, Empty> RELEASE_RUN =
            new Endpoint<>("/agent/v2/release-run", String.class, Empty.class);

    private TaskEndpoints() {}

    /** {@code previousSync} holds the send time, {@link SyncResult#agentNs} and the receive time of an earlier call. */
    public record SyncCall(SyncRequest request, @Nullable ClockMarker previousSync, CommitCursor commitCursor) {}

    /** A position in the commits that one process of the agent has listed. */
    public record CommitCursor(long instanceId, long version) {
        public static final CommitCursor START = new CommitCursor(0, 0);
    }

    /** The latest commit of each stream that has changed between the caller's cursor and {@code cursor}. */
    public record CommitChanges(List<StreamCommit> commits, CommitCursor cursor) {}

    /** The tasks of {@code missingRunIds} have no status, and start once their run is assigned. */
    public record SyncResult(SyncReply reply, long agentNs, List<String> missingRunIds, CommitChanges commitChanges) {}

    /** The last request that the agent has applied, or zeros. */
    public record Position(long epoch, long sequence) {}

    /** Asks for the next chunk of the log file {@code path}, from the byte {@code offset}. */
    public record LogRequest(String runId, String path, long offset) {}
}
