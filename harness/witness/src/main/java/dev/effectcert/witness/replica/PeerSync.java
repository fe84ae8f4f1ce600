package dev.effectcert.witness.replica;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.Inventory;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Catch-up and repair from one peer: it repeatedly lists the peer's inventory, and copies the batches that this replica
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
    /** Streams that lost data after the latest inventory was requested, with the time of the loss. */
    private final Map<StreamKey, Long> recentLossTimesNs = new HashMap<>();

    private @Nullable Inventory inventory;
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
        return inventory != null;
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
        Futures.addCallbacks(
                peer.listInventory(localIndex, !hasInventory() || !recentLossTimesNs.isEmpty()),
                response -> {
                    peerTokenShare = response.tokenShare();
                    store.mergePeerInventory(response.inventory());
                    if (inventory == null) {
                        response.inventory().streams().forEach(state -> staleStreams.add(state.key()));
                    }
                    inventory = response.inventory();
                    recentLossTimesNs.values().removeIf(lossNs -> lossNs - requestNs < 0);
                    copyNextGap(new ArrayDeque<>(updateProgress()));
                },
                _ -> finishPass(RETRY_INTERVAL));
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
        scheduler.scheduleTask(nextPassDelay, this::startPass);
    }

    /** Compares the store with the latest inventory, and returns the peer's streams that have batches to copy. */
    private List<StreamState> updateProgress() {
        if (inventory == null) {
            return List.of();
        }
        List<StreamState> incomplete = inventory.streams().stream()
                .filter(state -> findMissingOffset(state).isPresent())
                .toList();
        Set<StreamKey> unconfirmed = new HashSet<>(recentLossTimesNs.keySet());
        incomplete.forEach(state -> unconfirmed.add(state.key()));
        staleStreams.retainAll(unconfirmed);
        behind = !incomplete.isEmpty();
        return incomplete;
    }

    private OptionalLong findMissingOffset(StreamState state) {
        return store.findStream(state.key())
                .map(stream -> stream.findMissingOffset(state))
                .orElse(OptionalLong.empty());
    }
}
