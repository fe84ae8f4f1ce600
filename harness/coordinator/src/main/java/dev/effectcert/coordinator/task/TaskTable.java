package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import java.util.Comparator;
import java.util.HashSet;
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

        /** Null until the run is submitted in this epoch. */
        @Nullable
        Integer firstTaskNumber;

        final SortedMap<Integer, TaskRecord> tasks = new TreeMap<>();

        @Nullable
        RunCoverage coverage;

        final ItemDurations durations;

        RunEntry(ScheduledRun run) {
            this.run = run;
            durations = new ItemDurations(Objects.requireNonNullElse(run.durations(), JobDurations.WITHOUT_HOLDS));
        }
    }

    private final Map<String, RunEntry> entries = new TreeMap<>();
    private final Map<TaskId, TaskRecord> unjudgedTasks = new LinkedHashMap<>();
    private final Map<String, ScheduledRun> changedRuns = new LinkedHashMap<>();
    private final Map<TaskId, TaskRecord> changedTasks = new LinkedHashMap<>();

    private final Set<String> endedRunIds = new HashSet<>();

    private RunQueue queue = RunQueue.EMPTY;

    TaskTable(TaskPorts.Records stored) {
        stored.runs().forEach(this::putRun);
        stored.tasks().forEach(this::putTask);
        changedRuns.clear();
        changedTasks.clear();
    }

    RunQueue getQueue() {
        return queue;
    }

    void setQueue(RunQueue queue) {
        this.queue = queue;
    }

    Optional<ScheduledRun> findRun(String runId) {
        return Optional.ofNullable(entries.get(runId)).map(entry -> entry.run);
    }

    ScheduledRun getRun(TaskId task) {
        return getEntry(task.runId()).run;
    }

    List<ScheduledRun> listRuns() {
        return entries.values().stream().map(entry -> entry.run).toList();
    }

    /**
     * Lists the runs that were submitted in this epoch, oldest first. Leaves out one whose own record has changed, because the
     * records of one step are not stored atomically.
     */
    List<ScheduledRun> listActiveRuns() {
        return entries.values().stream()
                .filter(entry -> entry.firstTaskNumber != null)
                .map(entry -> entry.run)
                .filter(run -> !changedRuns.containsKey(run.runId()))
                .sorted(Comparator.comparing(ScheduledRun::submittedAt))
                .toList();
    }

    /** Keeps the record of a run that the table has or has had. */
    void activateRun(ScheduledRun run, int firstTaskNumber) {
        if (!endedRunIds.contains(run.runId())) {
            if (!entries.containsKey(run.runId())) {
                putRun(run);
            }
            getEntry(run.runId()).firstTaskNumber = firstTaskNumber;
        }
    }

    /** Forgets the run and its tasks, whatever their state. */
    void removeRun(String runId) {
        entries.remove(runId);
        endedRunIds.add(runId);
        changedRuns.remove(runId);
        unjudgedTasks.keySet().removeIf(id -> id.runId().equals(runId));
        changedTasks.keySet().removeIf(id -> id.runId().equals(runId));
    }

    /** Counts the tasks that the harness has lost while they had {@code item} last. */
    long countFailures(String runId, WorkItem item) {
        return getEntry(runId).tasks.values().stream()
                .filter(task -> task.failure() != null
                        && task.attempts().getLast().item().equals(item))
                .count();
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

    ItemDurations getDurations(String runId) {
        return getEntry(runId).durations;
    }

    void putRun(ScheduledRun run) {
        RunEntry entry = entries.computeIfAbsent(run.runId(), _ -> new RunEntry(run));
        entry.run = run;
        entry.coverage = null;
        changedRuns.put(run.runId(), run);
    }

    TaskRecord addTask(String runId, List<TaskMember> members, WorkItem item) {
        return addTask(runId, members, /* hasServiceAgent= */ false, item);
    }

    /** Leases {@code members} to a new task. A number that a predecessor failed to store has reached no agent. */
    TaskRecord addTask(String runId, List<TaskMember> members, boolean hasServiceAgent, WorkItem item) {
        RunEntry entry = getEntry(runId);
        int number = Math.max(
                Objects.requireNonNull(entry.firstTaskNumber), entry.tasks.isEmpty() ? 0 : entry.tasks.lastKey() + 1);
        TaskRecord task = new TaskRecord(
                        new TaskId(runId, number),
                        members,
                        hasServiceAgent,
                        TaskRecord.State.WORKING,
                        List.of(),
                        List.of(),
                        null)
                .withItem(item);
        putTask(task);
        return task;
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
    void endFinishedRuns() {
        Set<String> busyRunIds = Stream.concat(unjudgedTasks.keySet().stream(), changedTasks.keySet().stream())
                .map(TaskId::runId)
                .collect(Collectors.toSet());
        for (ScheduledRun run : listActiveRuns()) {
            RunCoverage coverage = getCoverage(run.runId());
            if (!busyRunIds.contains(run.runId()) && coverage.queuedItems().isEmpty()) {
                removeRun(run.runId());
                changedRuns.put(run.runId(), run.withOutcome(coverage.outcome()));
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
