package dev.effectcert.agent.api;

import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.supervisor.engine.LogListing;
import dev.effectcert.transport.Empty;
import dev.effectcert.transport.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The wire form of {@link AgentClient}. */
public final class AgentEndpoints {
    public static final Endpoint<AssignRequest, Empty> ASSIGN_RUN =
            new Endpoint<>("/agent/v1/assign-run", AssignRequest.class, Empty.class);
    public static final Endpoint<PhaseRequest, Empty> ENTER_PHASE =
            new Endpoint<>("/agent/v1/enter-phase", PhaseRequest.class, Empty.class);
    public static final Endpoint<PollRequest, Progress> POLL_PROGRESS =
            new Endpoint<>("/agent/v1/poll-progress", PollRequest.class, Progress.class);
    public static final Endpoint<DropRequest, DroppedAgents> DROP_AGENTS =
            new Endpoint<>("/agent/v1/drop-agents", DropRequest.class, DroppedAgents.class);
    public static final Endpoint<Caller, Empty> SKIP_REMAINING_WORK =
            new Endpoint<>("/agent/v1/skip-remaining-work", Caller.class, Empty.class);
    public static final Endpoint<Caller, Empty> PASS_DRAIN_DEADLINE =
            new Endpoint<>("/agent/v1/pass-drain-deadline", Caller.class, Empty.class);
    public static final Endpoint<Caller, Boolean> PREPARE_SEAL =
            new Endpoint<>("/agent/v1/prepare-seal", Caller.class, Boolean.class);
    public static final Endpoint<Caller, Boolean> CONFIRM_SEAL =
            new Endpoint<>("/agent/v1/confirm-seal", Caller.class, Boolean.class);
    public static final Endpoint<Caller, Empty> ABORT_SEAL =
            new Endpoint<>("/agent/v1/abort-seal", Caller.class, Empty.class);
    public static final Endpoint<Caller, Seals> COMMIT_SEAL =
            new Endpoint<>("/agent/v1/commit-seal", Caller.class, Seals.class);
    public static final Endpoint<ForceSealRequest, Seals> FORCE_SEAL =
            new Endpoint<>("/agent/v1/force-seal", ForceSealRequest.class, Seals.class);
    public static final Endpoint<Caller, LogListing> LIST_LOGS =
            new Endpoint<>("/agent/v1/list-logs", Caller.class, LogListing.class);
    public static final Endpoint<LogRequest, byte[]> READ_LOG =
            new Endpoint<>("/agent/v1/read-log", LogRequest.class, byte[].class);
    public static final Endpoint<Caller, Empty> RELEASE_RUN =
            new Endpoint<>("/agent/v1/release-run", Caller.class, Empty.class);

    private AgentEndpoints() {}

    /** The coordinator of {@code epoch} for the run {@code runId}. */
    public record Caller(String runId, long epoch) {
        /** Releases a run in a final state, whatever epoch the agent has seen: a restore of the registry lowers epochs. */
        public static final long ANY_EPOCH = Long.MAX_VALUE;

        public Caller {
            // The run id names a directory.
            if (!runId.matches("[A-Za-z0-9-]{1,128}")) {
                throw new IllegalArgumentException(
                        "runId must be 1 to 128 letters, digits or hyphens, got '" + runId + "'");
            }
        }
    }

    public record AssignRequest(Caller caller, Assignment assignment) {}

    public record PhaseRequest(Caller caller, Phase phase) {}

    public record PollRequest(Caller caller, @Nullable ClockMarker previousPoll) {}

    public record DropRequest(Caller caller, List<Integer> agents) {}

    public record DroppedAgents(List<Integer> agents) {}

    public record ForceSealRequest(Caller caller, @Nullable String harnessFailure) {}

    /** Asks for the next chunk of the log file {@code path}, from the byte {@code offset}. */
    public record LogRequest(Caller caller, String path, long offset) {}

    /** Holds no streams if the seal was aborted. */
    public record Seals(List<StreamSeal> streams) {}
}
