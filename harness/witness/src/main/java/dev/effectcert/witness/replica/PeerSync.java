package dev.effectcert.witness.replica;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.rpc.Cursor;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.Inventory;
import dev.effectcert.witness.rpc.InventoryRequest;
import dev.effectcert.witness.rpc.InventoryResponse;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Catch-up and repair from one peer: it repeatedly lists the changes of the peer's inventory, and copies the batches that this replica
 * lacks, one read at a time. Owned by the replica's event loop.
 */
final class PeerSync {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
    private static final Duration REPAIR_INTERVAL = Duration.ofMillis(500);

    private final int localIndex;
    private final ReplicaApi peer;
    private final StreamStore store;
    private final Scheduler scheduler;
    private final Set<StreamKey> streamsInTransfer;
    /** Streams of which this replica may have lost batches that the peer holds. */
    private final Set<StreamKey> staleStreams = new HashSet<>();
    /** Streams that lost data after their state was last requested, with the time of the loss. */
    private final Map<StreamKey, Long> recentLossTimesNs = new LinkedHashMap<>();

    /** The peer's latest state of each stream of which this replica lacks batches or a durable fence. The others are forgotten. */
    private final Map<StreamKey, StreamState> pendingStates = new LinkedHashMap<>();

    private Cursor cursor = Cursor.START;
    /** Whether {@link #pendingStates} reflects the peer's whole inventory at one time. */
    private boolean isListingComplete;

    private boolean hasInventory;
    private boolean behind;
    private long localTokenShare;
    private long peerTokenShare;

    /** {@code streamsInTransfer} is shared with the other peer's instance, so that a gap is copied once. */
    PeerSync(
            int localIndex, ReplicaApi peer, StreamStore store, Scheduler scheduler, Set<StreamKey> streamsInTransfer) {
        this.localIndex = localIndex;
        this.peer = peer;
        this.store = store;
        this.scheduler = scheduler;
        this.streamsInTransfer = streamsInTransfer;
    }

    /** Tests whether the peer's fences, writers and tombstones have been merged since this process started. */
    boolean hasInventory() {
        return hasInventory;
    }

    boolean isCaughtUp(StreamKey key) {
        return hasInventory() && !staleStreams.contains(key);
    }

    boolean isBehind() {
        return behind || !staleStreams.isEmpty();
    }

    void markStale(StreamKey key) {
        staleStreams.add(key);
        recentLossTimesNs.put(key, scheduler.getNanoTime());
    }

    long getPairToken() {
        return localTokenShare ^ peerTokenShare;
    }

    long getLocalTokenShare() {
        return localTokenShare;
    }

    void replaceLocalTokenShare(RandomGenerator random) {
        localTokenShare = random.nextLong();
    }

    void startPass() {
        long requestNs = scheduler.getNanoTime();
        List<StreamKey> lostKeys = recentLossTimesNs.keySet().stream()
                .limit(ReplicaApi.MAX_LISTED_STREAMS)
                .toList();
        Futures.addCallbacks(
                peer.listInventory(
                        new InventoryRequest(localIndex, !hasInventory || !lostKeys.isEmpty(), cursor, lostKeys)),
                response -> {
                    lostKeys.forEach(key -> recentLossTimesNs.computeIfPresent(
                            key, (_, lossNs) -> lossNs - requestNs < 0 ? null : lossNs));
                    mergeResponse(response);
                    if (isListingComplete) {
                        copyNextGap(new ArrayDeque<>(updateProgress()));
                    } else {
                        scheduler.execute(this::startPass);
                    }
                },
                _ -> finishPass(RETRY_INTERVAL));
    }

    private void mergeResponse(InventoryResponse response) {
        if (response.cursor().instanceId() != cursor.instanceId()) {
            // The peer may have another disk now, and lists all of it.
            pendingStates.clear();
        }
        cursor = response.cursor();
        isListingComplete = response.isComplete();
        peerTokenShare = response.tokenShare();
        store.mergePeerInventory(response.changes());
        for (StreamState state : response.changes().streams()) {
            if (isPending(state)) {
                pendingStates.put(state.key(), state);
            } else {
                pendingStates.remove(state.key());
            }
        }
        if (isListingComplete && !hasInventory) {
            hasInventory = true;
            staleStreams.addAll(pendingStates.keySet());
        }
    }

    private void copyNextGap(Deque<StreamState> remaining) {
        for (; !remaining.isEmpty(); remaining.removeFirst()) {
            StreamState state = remaining.getFirst();
            OptionalLong offset = findMissingOffset(state);
            if (offset.isPresent() && streamsInTransfer.add(state.key())) {
                Futures.addCallbacks(
                        peer.readBatches(state.key(), offset.getAsLong())
                                .thenCompose(bytes -> storeBatches(state, offset.getAsLong(), bytes)),
                        stored -> {
                            streamsInTransfer.remove(state.key());
                            remaining.removeFirst();
                            if (stored) {
                                remaining.addLast(state);
                            }
                            copyNextGap(remaining);
                        },
                        _ -> {
                            streamsInTransfer.remove(state.key());
                            finishPass(REPAIR_INTERVAL);
                        });
                return;
            }
        }
        finishPass(REPAIR_INTERVAL);
    }

    private CompletableFuture<Boolean> storeBatches(StreamState state, long offset, byte[] bytes) {
        try {
            List<Batch> batches = Batch.parseBatches(bytes, offset);
            Optional<StoredStream> stream = store.findStream(state.key());
            return batches.isEmpty() || stream.isEmpty() || batches.getFirst().getWriterId() != state.writerId()
                    ? CompletableFuture.completedFuture(false)
                    : stream.get().commitBatches(batches);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void finishPass(Duration nextPassDelay) {
        // The other peer may have supplied what this one listed before it failed.
        updateProgress();
        scheduler.scheduleTask(nextPassDelay, () -> {
            // Retries the fences that the disk failed to write.
            store.mergePeerInventory(new Inventory(List.copyOf(pendingStates.values()), List.of()));
            startPass();
        });
    }

    /** Compares the store with the latest inventory, and returns the peer's streams that have batches to copy. */
    private List<StreamState> updateProgress() {
        if (!isListingComplete) {
            return List.of();
        }
        pendingStates.values().removeIf(state -> !isPending(state));
        List<StreamState> incomplete = pendingStates.values().stream()
                .filter(state -> findMissingOffset(state).isPresent())
                .toList();
        Set<StreamKey> unconfirmed = new HashSet<>(recentLossTimesNs.keySet());
        incomplete.forEach(state -> unconfirmed.add(state.key()));
        staleStreams.retainAll(unconfirmed);
        behind = !incomplete.isEmpty();
        return incomplete;
    }

    private boolean isPending(StreamState state) {
        return store.findStream(state.key())
                .filter(stream -> stream.lacksFence(state)
                        || stream.findMissingOffset(state).isPresent())
                .isPresent();
    }

    private OptionalLong findMissingOffset(StreamState state) {
        return store.findStream(state.key())
                .map(stream -> stream.findMissingOffset(state))
                .orElse(OptionalLong.empty());
    }
}
