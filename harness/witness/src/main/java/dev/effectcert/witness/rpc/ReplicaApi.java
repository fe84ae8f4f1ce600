package dev.effectcert.witness.rpc;

import java.util.concurrent.CompletableFuture;

/**
 * The calls that a replica serves. All are idempotent, and a failed future means that the outcome is unknown. Futures
 * complete on the caller's event loop, possibly before the call returns.
 */
public interface ReplicaApi extends BatchAppender {
    int REPLICA_COUNT = 3;
    int MAJORITY = 2;

    /** Returns whole consecutive batches from {@code offset}, or no bytes if the replica has no valid batch there. */
    CompletableFuture<byte[]> readBatches(StreamKey key, long offset);

    /** Says what can be read. A stale replica responds too, so the response proves the absence of nothing. */
    CompletableFuture<StreamState> describeStream(StreamKey key);

    /**
     * Durably refuses all later appends. Only a replica that has caught up on the stream responds, so the state
     * includes every acknowledged batch for which this replica ever voted, whatever has happened to its disk since.
     */
    CompletableFuture<StreamState> fenceStream(StreamKey key);

    /** Serves the peer {@code replicaIndex}. If it {@code mayHaveLostData}, its earlier votes become void. */
    CompletableFuture<InventoryResponse> listInventory(int replicaIndex, boolean mayHaveLostData);

    /** Durably marks the run as deleted, and removes its streams. Returns the number of files removed. */
    CompletableFuture<Integer> deleteRun(String runId);
}
