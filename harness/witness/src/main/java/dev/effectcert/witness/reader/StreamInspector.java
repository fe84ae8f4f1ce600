package dev.effectcert.witness.reader;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.witness.rpc.StreamKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Asks all shards what they hold, without reading any stream. Calls block, and are not retried. */
public final class StreamInspector implements AutoCloseable {
    private final List<ShardClient> shards;
    private final Runnable onClose;

    public StreamInspector(List<ShardClient> shards, Runnable onClose) {
        this.shards = shards;
        this.onClose = onClose;
    }

    /**
     * Returns whether each stream's shard exists, and holds its bytes up to the given count.
     *
     * @throws IOException if that depends on a replica that does not respond
     */
    public boolean hasStreams(String runId, Map<StreamId, Long> byteCounts) throws IOException {
        return hasStreams(Map.of(runId, byteCounts));
    }

    /** Like {@link #hasStreams(String, Map)}, for several run ids in one request to each shard. */
    public boolean hasStreams(Map<String, Map<StreamId, Long>> byteCountsByRun) throws IOException {
        if (byteCountsByRun.values().stream()
                .flatMap(byteCounts -> byteCounts.keySet().stream())
                .anyMatch(stream -> stream.shard() >= shards.size())) {
            return false;
        }
        for (int shard = 0; shard < shards.size(); shard++) {
            Map<StreamKey, Long> selected = new HashMap<>();
            for (Map.Entry<String, Map<StreamId, Long>> run : byteCountsByRun.entrySet()) {
                selected.putAll(selectShard(run.getKey(), run.getValue(), shard));
            }
            if (!shards.get(shard).hasStreams(selected)) {
                return false;
            }
        }
        return true;
    }

    /** See {@link ShardClient#measureReplicatedBytes}. A stream that no replica describes has no entry. */
    public Map<StreamId, Long> measureReplicatedBytes(String runId, Map<StreamId, Long> writerIds) throws IOException {
        Map<StreamId, Long> byteCounts = new HashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            shards.get(shard)
                    .measureReplicatedBytes(selectShard(runId, writerIds, shard))
                    .forEach((key, byteCount) -> byteCounts.put(key.stream(), byteCount));
        }
        return byteCounts;
    }

    List<ShardClient> listShards() {
        return shards;
    }

    @Override
    public void close() {
        onClose.run();
    }

    private static Map<StreamKey, Long> selectShard(String runId, Map<StreamId, Long> values, int shard) {
        return values.entrySet().stream()
                .filter(entry -> entry.getKey().shard() == shard)
                .collect(Collectors.toMap(entry -> new StreamKey(runId, entry.getKey()), Map.Entry::getValue));
    }
}
