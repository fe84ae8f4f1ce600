package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unpublished runs and their tasks, and which of those records have changed. Confined to one thread. */
final class TaskTable {
    private static final class RunEntry {
        ScheduledRun run;
        final SortedMap<Integer, TaskRecord> tasks = new TreeMap<>();

        @Nullable
        RunCoverage coverage;

        RunEntry(ScheduledRun run) {
            this.run = run;
        }
    }

    private final Map<String, RunEntry> entries = new TreeMap<>();
    private final Map<TaskId, TaskRecord> unjudgedTasks = new LinkedHashMap<>();
    private final Map<String, ScheduledRun> changedRuns = new LinkedHashMap<>();
    private final Map<TaskId, TaskRecord> changedTasks = new LinkedHashMap<>();

    TaskTable(TaskPorts.Records stored) {
        stored.runs().forEach(this::putRun);
        stored.tasks().forEach(this::putTask);
        changedRuns.clear();
        changedTasks.clear();
    }

    Optional<ScheduledRun> findRun(String runId) {
        return Optional.ofNullable(entries.get(runId)).map(entry -> entry.run);
    }

    ScheduledRun getRun(TaskId task) {
        return getEntry(task.runId()).run;
    }

    /** Leaves out a run whose own record has changed, because the records of one step are not stored atomically. */
    List<ScheduledRun> listStoredRuns() {
        return entries.values().stream()
                .map(entry -> entry.run)
                .filter(run -> !changedRuns.containsKey(run.runId()))
                .toList();
    }

    List<TaskRecord> listUnjudgedTasks() {
        return List.copyOf(unjudgedTasks.values());
    }

    TaskRecord getUnjudgedTask(TaskId id) {
        return Objects.requireNonNull(unjudgedTasks.get(id));
    }

    RunCoverage getCoverage(String runId) {
        RunEntry entry = getEntry(runId);
        if (entry.coverage == null) {
            entry.coverage = RunCoverage.computeCoverage(entry.run, entry.tasks.values());
        }
        return entry.coverage;
    }

    void putRun(ScheduledRun run) {
        RunEntry entry = entries.computeIfAbsent(run.runId(), _ -> new RunEntry(run));
        entry.run = run;
        entry.coverage = null;
        changedRuns.put(run.runId(), run);
    }

    /** Leases {@code members} to a new task. A number that a predecessor failed to store has reached no agent. */
    void addTask(String runId, List<TaskMember> members, WorkItem item) {
        SortedMap<Integer, TaskRecord> tasks = getEntry(runId).tasks;
        TaskId id = new TaskId(runId, tasks.isEmpty() ? 0 : tasks.lastKey() + 1);
        putTask(new TaskRecord(id, members, TaskRecord.State.WORKING, List.of(), List.of()).withItem(item));
    }

    void putTask(TaskRecord task) {
        RunEntry entry = getEntry(task.id().runId());
        entry.tasks.put(task.id().number(), task);
        entry.coverage = null;
        changedTasks.put(task.id(), task);
        if (task.state() == TaskRecord.State.JUDGED) {
            unjudgedTasks.remove(task.id());
        } else {
            unjudgedTasks.put(task.id(), task);
        }
    }

    /** Gives an outcome to each run that has no work left, and whose tasks are all judged and stored. */
    void publishFinishedRuns() {
        Set<String> busyRunIds = Stream.concat(unjudgedTasks.keySet().stream(), changedTasks.keySet().stream())
                .map(TaskId::runId)
                .collect(Collectors.toSet());
        for (ScheduledRun run : listStoredRuns()) {
            RunCoverage coverage = getCoverage(run.runId());
            if (!busyRunIds.contains(run.runId()) && coverage.queuedItems().isEmpty()) {
                changedRuns.put(run.runId(), run.withOutcome(coverage.outcome()));
                entries.remove(run.runId());
            }
        }
    }

    /** Returns the records that have changed since the last call. */
    TaskPorts.Records takeChanges() {
        TaskPorts.Records changes =
                new TaskPorts.Records(List.copyOf(changedRuns.values()), List.copyOf(changedTasks.values()));
        changedRuns.clear();
        changedTasks.clear();
        return changes;
    }

    private RunEntry getEntry(String runId) {
        return Objects.requireNonNull(entries.get(runId), runId);
    }
}
