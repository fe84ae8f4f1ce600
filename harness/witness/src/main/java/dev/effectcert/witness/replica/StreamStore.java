package dev.effectcert.witness.replica;

import dev.effectcert.witness.rpc.Inventory;
import dev.effectcert.witness.rpc.StreamKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The streams and tombstones of one replica. Owned by the replica's event loop. */
final class StreamStore {
    private final DiskExecutor disk;
    private final Consumer<StreamKey> onDataLoss;
    private final Map<StreamKey, StoredStream> streams = new LinkedHashMap<>();
    private final Set<String> deletedRuns = new TreeSet<>();

    StreamStore(DiskExecutor disk, Consumer<StreamKey> onDataLoss) {
        this.disk = disk;
        this.onDataLoss = onDataLoss;
    }

    void loadInventory(Inventory stored) {
        deletedRuns.addAll(stored.deletedRuns());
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

    Inventory getInventory() {
        return new Inventory(
                streams.values().stream().map(StoredStream::getState).toList(), List.copyOf(deletedRuns));
    }

    Optional<StoredStream> findStream(StreamKey key) {
        return Optional.ofNullable(streams.get(key));
    }

    /** Finds or creates the stream, unless its run has been deleted. */
    Optional<StoredStream> openStream(StreamKey key) {
        return deletedRuns.contains(key.runId())
                ? Optional.empty()
                : Optional.of(
                        streams.computeIfAbsent(key, _ -> new StoredStream(key, disk, () -> onDataLoss.accept(key))));
    }

    CompletableFuture<Integer> deleteRun(String runId) {
        StreamKey.checkRunId(runId);
        deletedRuns.add(runId);
        // A commit in progress would create its file again, so the deletion follows an empty commit of each stream.
        CompletableFuture<?>[] lastCommits = streams.entrySet().stream()
                .filter(entry -> entry.getKey().runId().equals(runId))
                .map(entry -> entry.getValue().commitBatches(List.of()))
                .toArray(CompletableFuture<?>[]::new);
        streams.keySet().removeIf(key -> key.runId().equals(runId));
        return CompletableFuture.allOf(lastCommits).thenCompose(_ -> disk.submitTask(files -> files.deleteRun(runId)));
    }
}
