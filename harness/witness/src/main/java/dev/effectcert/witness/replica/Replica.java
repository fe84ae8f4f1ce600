package dev.effectcert.witness.replica;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.rpc.Cursor;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.Inventory;
import dev.effectcert.witness.rpc.InventoryRequest;
import dev.effectcert.witness.rpc.InventoryResponse;
import dev.effectcert.witness.rpc.Losses;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import dev.effectcert.witness.rpc.Vote;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One of a shard's three replicas, as a state machine that is owned by the scheduler's event loop.
 *
 * <p>It cannot tell whether its disk is old, so every start is stale. It acknowledges appends only after it has merged
 * the fences, writers and tombstones of both peers, and counts toward a fence only after it has also copied the stream.
 */
public final class Replica implements ReplicaApi {
    private static final long MAX_UNSYNCED_BYTES = 64 << 20;

    private final int shard;
    private final DiskExecutor disk;
    private final StreamStore store;
    private final RandomGenerator random;
    private final SortedMap<Integer, PeerSync> peerSyncs = new TreeMap<>();
    private final Scrubber scrubber;
    private long unsyncedBytes;

    private Replica(int shard, DiskExecutor disk, Scheduler scheduler, RandomGenerator random) {
        this.random = random;
        this.shard = shard;
        this.disk = disk;
        this.store = new StreamStore(
                disk,
                new ChangeLog(random.nextLong()),
                key -> peerSyncs.values().forEach(sync -> sync.markStale(key)));
        scrubber = new Scrubber(store, scheduler);
    }

    /**
     * Scans {@code disk} on the calling thread, then starts catch-up, repair and scrubbing on the event loop.
     *
     * @param replicas the shard's replicas by index; this node's own entry is never called
     */
    public static Replica start(
            int nodeIndex,
            Disk disk,
            Executor diskThreads,
            Scheduler scheduler,
            RandomGenerator random,
            List<? extends ReplicaApi> replicas)
            throws IOException {
        int shard = nodeIndex / REPLICA_COUNT;
        int localIndex = nodeIndex % REPLICA_COUNT;
        StreamFiles files = new StreamFiles(disk);
        Inventory stored = files.loadInventory();
        for (StreamState state : stored.streams()) {
            if (state.key().stream().shard() != shard) {
                throw new IOException(
                        "the data directory holds stream " + state.key() + ", but this node serves shard " + shard);
            }
        }
        Replica replica = new Replica(shard, new DiskExecutor(files, diskThreads, scheduler), scheduler, random);
        replica.store.loadInventory(stored);
        Set<StreamKey> streamsInTransfer = new HashSet<>();
        for (int peerIndex = 0; peerIndex < REPLICA_COUNT; peerIndex++) {
            if (peerIndex != localIndex) {
                PeerSync sync =
                        new PeerSync(localIndex, replicas.get(peerIndex), replica.store, scheduler, streamsInTransfer);
                sync.replaceLocalTokenShare(random);
                replica.peerSyncs.put(peerIndex, sync);
            }
        }
        replica.peerSyncs.values().forEach(sync -> scheduler.execute(sync::startPass));
        scheduler.execute(replica.scrubber::startScrubbing);
        return replica;
    }

    public ReplicaState getState() {
        if (isStale()) {
            return ReplicaState.STALE;
        }
        if (disk.isFailing()) {
            return ReplicaState.DISK_FAILING;
        }
        return scrubber.isFirstPass() || peerSyncs.values().stream().anyMatch(PeerSync::isBehind)
                ? ReplicaState.REPAIRING
                : ReplicaState.CURRENT;
    }

    @Override
    public CompletableFuture<Vote> appendBatch(StreamKey key, Batch batch) {
        if (isStale()) {
            return refuseCall("replica has not heard from both peers since it started");
        }
        if (unsyncedBytes > MAX_UNSYNCED_BYTES) {
            return refuseCall("unsynced appends exceed " + MAX_UNSYNCED_BYTES + " bytes");
        }
        CompletableFuture<Boolean> stored = openStream(key)
                .map(stream -> stream.appendBatch(batch))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
        int byteCount = batch.getBytes().length;
        unsyncedBytes += byteCount;
        Futures.addCallbacks(stored, _ -> unsyncedBytes -= byteCount, _ -> unsyncedBytes -= byteCount);
        return stored.thenApply(this::createVote);
    }

    @Override
    public CompletableFuture<byte[]> readBatches(StreamKey key, long offset) {
        return store.findStream(key)
                .map(stream -> stream.readBatches(offset))
                .orElseGet(() -> CompletableFuture.completedFuture(new byte[0]));
    }

    @Override
    public CompletableFuture<StreamState> describeStream(StreamKey key) {
        return CompletableFuture.completedFuture(store.describeStream(key));
    }

    @Override
    public CompletableFuture<List<StreamState>> describeStreams(List<StreamKey> keys) {
        return CompletableFuture.completedFuture(
                keys.stream().map(store::describeStream).toList());
    }

    @Override
    public CompletableFuture<Losses> listLosses(Cursor cursor) {
        return CompletableFuture.completedFuture(store.getChanges().listLosses(cursor));
    }

    @Override
    public CompletableFuture<StreamState> fenceStream(StreamKey key) {
        StoredStream stream = openStream(key).orElse(null);
        if (stream == null) {
            return refuseCall("run " + key.runId() + " has been deleted");
        }
        return stream.fenceStream()
                .thenCompose(_ -> peerSyncs.values().stream().allMatch(sync -> sync.isCaughtUp(key))
                        ? CompletableFuture.completedFuture(stream.getState())
                        : refuseCall("replica has not caught up on stream " + key));
    }

    @Override
    public CompletableFuture<InventoryResponse> listInventory(InventoryRequest request) {
        PeerSync sync = peerSyncs.get(request.replicaIndex());
        if (sync == null) {
            return refuseCall("replica " + request.replicaIndex() + " is not a peer of this replica");
        }
        if (request.mayHaveLostData()) {
            sync.replaceLocalTokenShare(random);
        }
        ChangeLog.Page page = store.getChanges().readPage(request.cursor());
        List<StreamState> states = Stream.concat(page.keys().stream(), request.lostKeys().stream())
                .flatMap(key -> store.findStream(key).stream())
                .map(StoredStream::getState)
                .toList();
        return CompletableFuture.completedFuture(new InventoryResponse(
                new Inventory(states, page.deletedRuns()), page.cursor(), page.isLast(), sync.getLocalTokenShare()));
    }

    @Override
    public CompletableFuture<Integer> deleteRun(String runId) {
        return store.deleteRun(runId);
    }

    private Vote createVote(boolean stored) {
        Long[] pairTokens = {0L, 0L, 0L};
        peerSyncs.forEach((peerIndex, sync) -> pairTokens[peerIndex] = sync.getPairToken());
        return new Vote(stored, List.of(pairTokens));
    }

    private boolean isStale() {
        return !peerSyncs.values().stream().allMatch(PeerSync::hasInventory);
    }

    private Optional<StoredStream> openStream(StreamKey key) {
        if (key.stream().shard() != shard) {
            throw new IllegalArgumentException("stream " + key + " does not belong to shard " + shard);
        }
        return store.openStream(key);
    }

    private static <T> CompletableFuture<T> refuseCall(String reason) {
        return CompletableFuture.failedFuture(new IOException(reason));
    }
}
