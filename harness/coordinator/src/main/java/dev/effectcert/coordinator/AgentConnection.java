package dev.effectcert.coordinator;

import dev.effectcert.agent.api.TaskClient;
import dev.effectcert.agent.api.TaskEndpoints;
import dev.effectcert.agent.api.TaskEndpoints.CommitCursor;
import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One epoch's calls to one agent, which also give it the runs that it lacks. Thread-safe, if no two syncs overlap. */
final class AgentConnection {

    private final Address address;
    private final TaskClient client;
    private final AgentEpoch epoch;
    private final CommitTable commits;
    private final Function<String, Optional<RunPorts>> runs;
    private final Map<String, CompletableFuture<?>> assignments = new HashMap<>();
    private RunEvent.@Nullable ClockMarker previousSync;
    private volatile List<TaskStatus> statuses = List.of();
    private volatile CommitCursor commitCursor = CommitCursor.START;
    private volatile long lastReplyNs = System.nanoTime();

    AgentConnection(
            Address address,
            TaskClient client,
            AgentEpoch epoch,
            CommitTable commits,
            Function<String, Optional<RunPorts>> runs) {
        this.address = address;
        this.client = client;
        this.epoch = epoch;
        this.commits = commits;
        this.runs = runs;
    }

    List<TaskStatus> listStatuses() {
        return statuses;
    }

    boolean hasReplied() {
        return !commitCursor.equals(CommitCursor.START);
    }

    Duration measureSilence() {
        return Duration.ofNanos(System.nanoTime() - lastReplyNs);
    }

    /** Blocks. */
    SyncReply syncTasks(SyncRequest request, UnaryOperator<AgentCapacity> capacityLimit) {
        long sentNs = System.nanoTime();
        long sentEpoch = epoch.getEpoch();
        TaskEndpoints.SyncResult result;
        try {
            result = client.syncTasks(new TaskEndpoints.SyncCall(
                    new SyncRequest(sentEpoch, request.sequence(), request.orders()), previousSync, commitCursor));
        } catch (HttpStatusException e) {
            if (e.getStatus() == HttpURLConnection.HTTP_CONFLICT) {
                epoch.exceedEpoch(client.getPosition().epoch());
            }
            throw e;
        }
        lastReplyNs = System.nanoTime();
        previousSync = new RunEvent.ClockMarker(sentEpoch, sentNs, result.agentNs(), lastReplyNs);
        commits.addCommits(result.commitChanges().commits());
        commitCursor = result.commitChanges().cursor();
        SyncReply reply = result.reply();
        assignments.keySet().retainAll(result.missingRunIds());
        List<TaskStatus> current = new ArrayList<>(reply.statuses());
        for (String runId : result.missingRunIds()) {
            Progress.Failure failure = pollAssignment(runId);
            request.orders().stream()
                    .map(TaskOrder::id)
                    .filter(id -> id.runId().equals(runId))
                    .forEach(id -> current.add(describeWaitingTask(id, reply.sequence(), failure)));
        }
        statuses = reply.statuses();
        return new SyncReply(reply.sequence(), reply.incarnation(), capacityLimit.apply(reply.capacity()), current);
    }

    /** Starts the assignment unless it is in progress. Returns its failure once, so that a later task tries again. */
    private Progress.@Nullable Failure pollAssignment(String runId) {
        CompletableFuture<?> assignment = assignments.computeIfAbsent(
                runId, _ -> runs.apply(runId).map(run -> run.assignRun(address)).orElse(null));
        if (assignment == null || !assignment.isDone()) {
            return null;
        }
        assignments.remove(runId);
        return assignment.state() == Future.State.FAILED
                ? new Progress.Failure(
                        Progress.Failure.Kind.HARNESS,
                        "agent " + address + " failed: "
                                + assignment.exceptionNow().getMessage())
                : null;
    }

    /** An assignment has its own timeout, so the task shows activity while it waits. */
    private static TaskStatus describeWaitingTask(TaskId id, long sequence, Progress.@Nullable Failure failure) {
        return new TaskStatus(
                id,
                failure == null ? TaskStatus.Stage.ACTIVE : TaskStatus.Stage.FAILED,
                0,
                -sequence,
                List.of(),
                RunProgress.STARTING.counts(),
                Duration.ZERO,
                failure);
    }
}
