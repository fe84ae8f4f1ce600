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
        return Optional.ofNullable(
                streamsByRun.getOrDefault(key.runId(), Map.of()).get(key));
    }

    StreamState describeStream(StreamKey key) {
        return findStream(key)
                .map(StoredStream::getState)
                .orElseGet(() -> new StreamState(key, StreamState.NO_WRITER, false, List.of()));
    }

    /** Finds or creates the stream, unless its run has been deleted. */
    Optional<StoredStream> openStream(StreamKey key) {
        return deletedRuns.contains(key.runId())
                ? Optional.empty()
                : Optional.of(streamsByRun
                        .computeIfAbsent(key.runId(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(key, _ -> new StoredStream(key, disk, changes, onDataLoss)));
    }

    CompletableFuture<Integer> deleteRun(String runId) {
        StreamKey.checkRunId(runId);
        addTombstone(runId);
        changes.recordLoss(runId);
        // A commit in progress would create its file again, so the deletion follows the last commit of each stream.
        CompletableFuture<?>[] lastCommits =
                listStreams(runId).stream().map(StoredStream::discardStream).toArray(CompletableFuture<?>[]::new);
        Map<StreamKey, StoredStream> streams = streamsByRun.remove(runId);
        if (streams != null) {
            undeletedKeysByRun.put(runId, List.copyOf(streams.keySet()));
        }
        List<StreamKey> keys = undeletedKeysByRun.getOrDefault(runId, List.of());
        return CompletableFuture.allOf(lastCommits)
                .thenCompose(_ -> disk.submitTask(files -> files.deleteRun(runId, keys)))
                .thenApply(count -> {
                    undeletedKeysByRun.remove(runId);
                    return count;
                });
    }

    private void addTombstone(String runId) {
        if (deletedRuns.add(runId)) {
            changes.recordTombstone(runId);
        }
    }
}
