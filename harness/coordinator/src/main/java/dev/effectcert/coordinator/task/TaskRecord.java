package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.StreamSeal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A task as the registry stores it. It is the lease of its {@code members} until it reaches {@link State#FENCING}. Nothing
 * outside the coordinator learns of a change before it is stored.
 *
 * @param hasServiceAgent whether the first member has only the services, and no hosts
 * @param seals those of every stream of the task, from {@link State#FENCED} on
 * @param failure what ended the lease before the seal
 */
public record TaskRecord(
        TaskId id,
        List<TaskMember> members,
        boolean hasServiceAgent,
        State state,
        List<Attempt> attempts,
        List<StreamSeal> seals,
        Progress.@Nullable Failure failure) {

    public TaskRecord(
            TaskId id, List<TaskMember> members, State state, List<Attempt> attempts, List<StreamSeal> seals) {
        this(id, members, false, state, attempts, seals, null);
    }
    /** A task only moves forward. A revoked one skips to {@link #FENCING}. */
    public enum State {
        WORKING,
        DRAINING,
        /** The decision to seal. */
        SEALING,
        FENCING,
        FENCED,
        JUDGED
    }

    /** One attempt at {@code item}. */
    public record Attempt(
            WorkItem item,
            @Nullable WorkReport report,
            @Nullable WorkResult result) {}

    /** Returns whether every member closed its own streams, which it does only after the decision to seal. */
    public boolean hasCompleteSeal() {
        return !seals.isEmpty() && seals.stream().allMatch(StreamSeal::closedByWriter);
    }

    public boolean holdsLease() {
        return state.compareTo(State.FENCING) < 0;
    }

    public boolean hasMainWork() {
        return attempts.getFirst().item().needsMachines();
    }

    public boolean hasRunningItem() {
        return state == State.WORKING && attempts.getLast().report() == null;
    }

    WorkItem getLastItem() {
        return attempts.getLast().item();
    }

    String getCellKind() {
        return attempts.getFirst().item().cellKind();
    }

    TaskRecord withState(State next) {
        return new TaskRecord(id, members, hasServiceAgent, next, attempts, seals, failure);
    }

    TaskRecord withFailure(Progress.Failure cause) {
        return new TaskRecord(id, members, hasServiceAgent, State.FENCING, attempts, seals, cause);
    }

    TaskRecord withItem(WorkItem item) {
        List<Attempt> extended = new ArrayList<>(attempts);
        extended.add(new Attempt(item, null, null));
        return new TaskRecord(id, members, hasServiceAgent, state, List.copyOf(extended), seals, failure);
    }

    /** A task gets its next item only after the report, so {@code report} is that of the last. */
    TaskRecord withReport(WorkReport report) {
        List<Attempt> updated = new ArrayList<>(attempts);
        updated.add(new Attempt(updated.removeLast().item(), report, null));
        return new TaskRecord(id, members, hasServiceAgent, state, List.copyOf(updated), seals, failure);
    }

    /** Adds to its last report those of {@code followUps} that it lacks. Returns this record if there are none. */
    TaskRecord withFollowUps(List<WorkItem> followUps) {
        WorkReport report = attempts.getLast().report();
        if (report == null || report.followUps().containsAll(followUps)) {
            return this;
        }
        return withReport(new WorkReport(
                report.needsRetry(),
                report.endsTask(),
                Stream.concat(report.followUps().stream(), followUps.stream())
                        .distinct()
                        .toList(),
                report.abandonsCells()));
    }

    TaskRecord withSeals(List<StreamSeal> recovered) {
        return new TaskRecord(id, members, hasServiceAgent, State.FENCED, attempts, List.copyOf(recovered), failure);
    }

    TaskRecord withResults(List<WorkResult> results) {
        if (results.size() != attempts.size()) {
            throw new IllegalArgumentException(
                    "expected %d results for %s, got %d".formatted(attempts.size(), id, results.size()));
        }
        List<Attempt> judged = IntStream.range(0, attempts.size())
                .mapToObj(index -> new Attempt(
                        attempts.get(index).item(), attempts.get(index).report(), results.get(index)))
                .toList();
        return new TaskRecord(id, members, hasServiceAgent, State.JUDGED, judged, seals, failure);
    }
}
