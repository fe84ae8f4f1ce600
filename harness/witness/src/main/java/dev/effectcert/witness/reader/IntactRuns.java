package dev.effectcert.witness.reader;

import dev.effectcert.witness.rpc.Cursor;
import dev.effectcert.witness.rpc.Losses;
import dev.effectcert.witness.rpc.StreamKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers the runs whose streams were found on the shards, until a replica can have lost any. A running replica reports each of its
 * losses, so only its restart or its silence puts every run in doubt. Not thread-safe.
 */
public final class IntactRuns {
    private final Set<String> runIds = new HashSet<>();
    private final Map<Integer, Map<Integer, Cursor>> cursorsByShard = new HashMap<>();

    /** Forgets the runs that must be checked again. It precedes the checks, so that the next call covers a loss during them. */
    public void forgetAffectedRuns(StreamInspector inspector) throws IOException {
        List<ShardClient> shards = inspector.listShards();
        for (int shard = 0; shard < shards.size(); shard++) {
            Map<Integer, Cursor> previous = cursorsByShard.getOrDefault(shard, Map.of());
            Map<Integer, Cursor> current = new HashMap<>();
            for (Map.Entry<Integer, Losses> response :
                    shards.get(shard).listLosses(previous).entrySet()) {
                current.put(response.getKey(), response.getValue().cursor());
                // The loss of a task's stream is one of its run.
                response.getValue().runIds().forEach(runId -> runIds.remove(StreamKey.getRootRunId(runId)));
            }
            if (!listInstances(current).equals(listInstances(previous))) {
                runIds.clear();
            }
            cursorsByShard.put(shard, current);
        }
    }

    public boolean containsRun(String runId) {
        return runIds.contains(runId);
    }

    public void addRun(String runId) {
        runIds.add(runId);
    }

    private static Set<Long> listInstances(Map<Integer, Cursor> cursors) {
        return cursors.values().stream().map(Cursor::instanceId).collect(Collectors.toSet());
    }
}
