package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The streams of all tasks, as one linearizable store. The real witness has a simulation of its own. */
final class SimulatedWitness {
    /** A violation, a harmless resend (null {@code result}), or the end of the task's item with this index. */
    record Entry(int itemIndex, WorkItem item, WorkResult result) {}

    /** What really happened in one task. */
    static final class TaskHistory {
        final BitSet startedPositions = new BitSet();
        final List<List<Entry>> streams = new ArrayList<>();
        final Map<Integer, SimulatedDeployment> writers = new TreeMap<>();
        final Set<Integer> closedStreams = new HashSet<>();
        boolean isFenced;
        boolean werePhasesSeparate;
        long lastActivityNs;

        TaskHistory(int memberCount) {
            IntStream.range(0, memberCount).forEach(_ -> streams.add(new ArrayList<>()));
        }

        boolean isSealed() {
            return closedStreams.size() == streams.size();
        }

        boolean hasPassed(WorkItem item) {
            return isSealed()
                    && streams.stream()
                            .allMatch(stream -> stream.stream()
                                    .anyMatch(
                                            entry -> entry.item().equals(item) && entry.result() == WorkResult.PASSED));
        }

        boolean hasViolation() {
            return streams.stream().flatMap(List::stream).anyMatch(entry -> entry.result() == WorkResult.VIOLATED);
        }
    }

    final World.Node process;
    private final World world;
    private final Map<String, Map<Integer, TaskHistory>> historiesByRun = new HashMap<>();

    SimulatedWitness(World world) {
        this.world = world;
        process = world.new Node("witness");
    }

    Map<Integer, TaskHistory> getHistories(String runId) {
        return historiesByRun.computeIfAbsent(runId, _ -> new TreeMap<>());
    }

    TaskHistory getHistory(TaskId id, int memberCount) {
        return getHistories(id.runId()).computeIfAbsent(id.number(), _ -> new TaskHistory(memberCount));
    }

    List<StreamSeal> fenceStreams(TaskRecord task) {
        TaskHistory history = getHistory(task.id(), task.members().size());
        history.isFenced = world.mutation != Mutation.FENCE_NOT_ENFORCED;
        return IntStream.range(0, history.streams.size())
                .mapToObj(member -> new StreamSeal(
                        new StreamId(member, 0, 0),
                        history.streams.get(member).size(),
                        "",
                        history.closedStreams.contains(member)
                                || world.mutation == Mutation.FENCED_STREAM_TAKEN_FOR_CLOSED))
                .toList();
    }

    /** It passes an item whether or not the task is sealed, which the coordinator must take into account. */
    List<WorkResult> judgeTask(TaskRecord task) {
        boolean isSkipped = world.mutation == Mutation.LOST_TASK_NOT_JUDGED && !task.hasCompleteSeal();
        return IntStream.range(0, task.attempts().size())
                .mapToObj(index -> isSkipped ? WorkResult.INCONCLUSIVE : judgeAttempt(task, index))
                .map(result -> result == WorkResult.INCONCLUSIVE && world.mutation == Mutation.NOISE_BLAMED_ON_ENGINE
                        ? WorkResult.BLOCKED
                        : result)
                .toList();
    }

    private WorkResult judgeAttempt(TaskRecord task, int itemIndex) {
        TaskHistory history = getHistory(task.id(), task.members().size());
        List<WorkResult> results = task.seals().stream()
                .flatMap(seal ->
                        history.streams.get(seal.stream().agent()).stream().limit(seal.batchCount()))
                .filter(entry -> entry.itemIndex() == itemIndex && entry.result() != null)
                .map(Entry::result)
                .toList();
        if (results.contains(WorkResult.VIOLATED)) {
            return WorkResult.VIOLATED;
        }
        return results.size() < task.members().size() ? WorkResult.INCONCLUSIVE : Collections.max(results);
    }
}
