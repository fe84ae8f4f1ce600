package dev.effectcert.coordinator;

import dev.effectcert.agent.api.task.StreamCommit;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.evidence.StreamId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The batches that the witness has acknowledged, as far as the agents have told this epoch. Thread-safe. */
final class CommitTable {
    private final Map<String, Map<Integer, Map<StreamId, Long>>> batchCountsByRun = new HashMap<>();

    synchronized void addCommits(List<StreamCommit> commits) {
        for (StreamCommit commit : commits) {
            batchCountsByRun
                    .computeIfAbsent(commit.task().runId(), _ -> new HashMap<>())
                    .computeIfAbsent(commit.task().number(), _ -> new HashMap<>())
                    .merge(commit.stream(), commit.batchCount(), Math::max);
        }
    }

    synchronized Map<StreamId, Long> getBatchCounts(TaskId task) {
        return Map.copyOf(batchCountsByRun.getOrDefault(task.runId(), Map.of()).getOrDefault(task.number(), Map.of()));
    }

    synchronized Set<Integer> listTaskNumbers(String runId) {
        return Set.copyOf(batchCountsByRun.getOrDefault(runId, Map.of()).keySet());
    }

    synchronized void removeRun(String runId) {
        batchCountsByRun.remove(runId);
    }
}
