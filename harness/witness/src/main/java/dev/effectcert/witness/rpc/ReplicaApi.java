package dev.effectcert.witness.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The calls that a replica serves. All are idempotent, and a failed future means that the outcome is unknown. Futures
 * complete on the caller's event loop, possibly before the call returns.
 */
public interface ReplicaApi extends BatchAppender {
    int REPLICA_COUNT = 3;
    int MAJORITY = 2;
    /** Bounds the time for which one message occupies the event loop that also serves appends. */
    int MAX_LISTED_STREAMS = 500;

    /** Returns whole consecutive batches from {@code offset}, or no bytes if the replica has no valid batch there. */
    CompletableFuture<byte[]> readBatches(StreamKey key, long offset);

    /** Says what can be read. A stale replica responds too, so the response proves the absence of nothing. */
    CompletableFuture<StreamState> describeStream(StreamKey key);

    /**
     * Durably refuses all later appends. Only a replica that has caught up on the stream responds, so the state
     * includes every acknowledged batch for which this replica ever voted, whatever has happened to its disk since.
     */
    CompletableFuture<StreamState> fenceStream(StreamKey key);

    /** Serves a peer. The cost depends on the changes since its cursor, not on what is stored. */
    CompletableFuture<InventoryResponse> listInventory(InventoryRequest request);

    /** Like {@link #describeStream}, for at most {@link #MAX_LISTED_STREAMS} streams. The states are in the order of {@code keys}. */
    CompletableFuture<List<StreamState>> describeStreams(List<StreamKey> keys);

    /** Lists the runs of which this process holds less than it did at some time since {@code cursor}. */
    CompletableFuture<Losses> listLosses(Cursor cursor);

    /** Durably marks the run as deleted, and removes its streams. Returns the number of files removed. */
    CompletableFuture<Integer> deleteRun(String runId);
}
