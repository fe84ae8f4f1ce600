package dev.effectcert.witness.replica;

import dev.effectcert.witness.rpc.Inventory;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The streams and tombstones of one replica. Owned by the replica's event loop. */
final class StreamStore {
    private final DiskExecutor disk;
    private final ChangeLog changes;
    private final Consumer<StreamKey> onDataLoss;
    /** The streams of a task are under the id of its run. */
    private final Map<String, Map<StreamKey, StoredStream>> streamsByRun = new LinkedHashMap<>();

    private final Set<String> deletedRuns = new HashSet<>();
    /** The streams whose deletion is in progress or has failed, for a repeated call. */
    private final Map<String, List<StreamKey>> undeletedKeysByRun = new HashMap<>();

    StreamStore(DiskExecutor disk, ChangeLog changes, Consumer<StreamKey> onDataLoss) {
        this.disk = disk;
        this.changes = changes;
        this.onDataLoss = onDataLoss;
    }

    ChangeLog getChanges() {
        return changes;
    }

    void loadInventory(Inventory stored) {
        stored.deletedRuns().forEach(this::addTombstone);
        stored.streams().forEach(state -> openStream(state.key()).ifPresent(stream -> stream.loadState(state)));
    }

    void mergePeerInventory(Inventory peer) {
        for (String runId : peer.deletedRuns()) {
            if (!deletedRuns.contains(runId)) {
                // After a disk failure the files remain until the next start, which learns of the tombstone again.
                var _ = deleteRun(runId);
            }
        }
        peer.streams().forEach(state -> openStream(state.key()).ifPresent(stream -> stream.mergePeerState(state)));
    }

    List<String> listRunIds() {
        return List.copyOf(streamsByRun.keySet());
    }

    Collection<StoredStream> listStreams(String runId) {
        return streamsByRun.getOrDefault(runId, Map.of()).values();
    }

    Optional<StoredStream> findStream(StreamKey key) {
        return Optional.ofNullable(streamsByRun
                .getOrDefault(StreamKey.getRootRunId(key.runId()), Map.of())
                .get(key));
    }

    StreamState describeStream(StreamKey key) {
        return findStream(key)
                .map(StoredStream::getState)
                .orElseGet(() -> new StreamState(key, StreamState.NO_WRITER, false, List.of()));
    }

    /** Finds or creates the stream, unless its run has been deleted. */
    Optional<StoredStream> openStream(StreamKey key) {
        return StreamKey.isDeleted(key.runId(), deletedRuns)
                ? Optional.empty()
                : Optional.of(streamsByRun
                        .computeIfAbsent(StreamKey.getRootRunId(key.runId()), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(key, _ -> new StoredStream(key, disk, changes, onDataLoss)));
    }

    /** Also deletes the run's tasks, whose numbers a restored registry may have forgotten. */
    CompletableFuture<Integer> deleteRun(String runId) {
        StreamKey.checkRunId(runId);
        if (deletedRuns.contains(runId) && !undeletedKeysByRun.containsKey(runId)) {
            return CompletableFuture.completedFuture(0);
        }
        addTombstone(runId);
        changes.recordLoss(runId);
        Map<StreamKey, StoredStream> streams = removeDeletedStreams(StreamKey.getRootRunId(runId));
        // A commit in progress would create its file again, so the deletion follows the last commit of each stream.
        CompletableFuture<?>[] lastCommits =
                streams.values().stream().map(StoredStream::discardStream).toArray(CompletableFuture<?>[]::new);
        List<StreamKey> keys = undeletedKeysByRun.computeIfAbsent(runId, _ -> List.copyOf(streams.keySet()));
        return CompletableFuture.allOf(lastCommits)
                .thenCompose(_ -> disk.submitTask(files -> files.deleteRun(runId, keys)))
                .thenApply(count -> {
                    undeletedKeysByRun.remove(runId);
                    return count;
                });
    }

    private Map<StreamKey, StoredStream> removeDeletedStreams(String rootRunId) {
        Map<StreamKey, StoredStream> removed = new LinkedHashMap<>();
        streamsByRun.computeIfPresent(rootRunId, (_, streams) -> {
            removed.putAll(streams);
            removed.keySet().removeIf(key -> !StreamKey.isDeleted(key.runId(), deletedRuns));
            streams.keySet().removeAll(removed.keySet());
            return streams.isEmpty() ? null : streams;
        });
        return removed;
    }

    private void addTombstone(String runId) {
        if (deletedRuns.add(runId)) {
            changes.recordTombstone(runId);
        }
    }
}
