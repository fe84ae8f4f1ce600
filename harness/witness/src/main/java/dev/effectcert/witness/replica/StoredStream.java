package dev.effectcert.witness.replica;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.rpc.ByteRange;
import dev.effectcert.witness.rpc.ByteRangeSet;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's copy of a stream. One commit runs at a time, and whatever arrives meanwhile shares the next fsync.
 * Owned by the replica's event loop.
 */
final class StoredStream {
    private static final Logger LOG = LoggerFactory.getLogger(StoredStream.class);

    private record Commit(List<Batch> batches, CompletableFuture<Boolean> durable) {}

    private final StreamKey key;
    private final DiskExecutor disk;
    private final ChangeLog changes;
    private final Consumer<StreamKey> onDataLoss;
    private final ByteRangeSet durableRanges = new ByteRangeSet();
    private long writerId = StreamState.NO_WRITER;
    private long loadedEndOffset;
    private long closeEndOffset;
    private long changeSequence = ChangeLog.NO_SEQUENCE;
    private boolean discarded;
    private boolean fenced;
    private boolean fenceDurable;
    private boolean directoryEntryDurable;
    private boolean committing;
    private @Nullable Commit nextCommit;

    StoredStream(StreamKey key, DiskExecutor disk, ChangeLog changes, Consumer<StreamKey> onDataLoss) {
        this.changes = changes;
        this.key = key;
        this.disk = disk;
        this.onDataLoss = onDataLoss;
    }

    /** Adopts what was found on the local disk at start-up. */
    void loadState(StreamState stored) {
        bindWriter(stored.writerId());
        fenced |= stored.fenced();
        fenceDurable |= stored.fenced();
        for (ByteRange range : stored.ranges()) {
            durableRanges.add(range);
            loadedEndOffset = range.end();
        }
        recordChange();
    }

    StreamState getState() {
        return new StreamState(key, writerId, fenced, durableRanges.toList());
    }

    /** Adopts a peer's writer and fence. Two writers fence the stream, since either may have received acks. */
    void mergePeerState(StreamState peer) {
        bindWriter(peer.writerId());
        if (lacksFence(peer)) {
            // After a disk failure the fence holds in memory, and the next pass retries the write.
            var _ = fenceStream();
        }
    }

    /** Tests whether {@code peer}, which has been merged, requires a fence that is not durable yet. */
    boolean lacksFence(StreamState peer) {
        return !fenceDurable
                && (peer.fenced() || (peer.writerId() != writerId && peer.writerId() != StreamState.NO_WRITER));
    }

    /** Returns the first offset that {@code peer} holds and this replica lacks. */
    OptionalLong findMissingOffset(StreamState peer) {
        return peer.writerId() != writerId
                ? OptionalLong.empty()
                : peer.ranges().stream()
                        .filter(range -> !durableRanges.contains(range))
                        .mapToLong(range -> durableRanges.findGap(range.start()))
                        .findFirst();
    }

    CompletableFuture<Boolean> appendBatch(Batch batch) {
        if (fenced || !bindWriter(batch.getWriterId())) {
            return CompletableFuture.completedFuture(false);
        }
        // Loaded batches are written again: Linux keeps pages readable after an earlier process's fsync has failed.
        if (batch.getOffset() >= loadedEndOffset && durableRanges.contains(ByteRange.ofBatch(batch))) {
            return CompletableFuture.completedFuture(true);
        }
        return commitBatches(List.of(batch));
    }

    /** Completes once the fence and every append that preceded it are durable. */
    CompletableFuture<Boolean> fenceStream() {
        if (!fenced) {
            fenced = true;
            recordChange();
        }
        return commitBatches(List.of());
    }

    /** Removes the stream from the change log permanently, and completes once no commit is in progress. */
    CompletableFuture<Boolean> discardStream() {
        discarded = true;
        changes.removeEntry(changeSequence);
        return commitBatches(List.of());
    }

    /** Stores {@code batches} whether or not the stream is fenced, after every earlier commit has ended. */
    CompletableFuture<Boolean> commitBatches(List<Batch> batches) {
        if (nextCommit == null) {
            nextCommit = new Commit(new ArrayList<>(), new CompletableFuture<>());
        }
        Commit commit = nextCommit;
        commit.batches().addAll(batches);
        if (!committing) {
            startNextCommit();
        }
        return commit.durable();
    }

    /** Reads from {@code offset}. A corrupt batch there leaves the durable ranges, so that repair replaces it. */
    CompletableFuture<byte[]> readBatches(long offset) {
        ByteRange range = new ByteRange(offset, durableRanges.findGap(offset));
        if (range.end() == offset) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        return disk.submitTask(files -> files.readBatches(key, range))
                .thenCompose(bytes -> bytes.length > 0
                        ? CompletableFuture.completedFuture(bytes)
                        : rescanRanges().thenApply(_ -> bytes));
    }

    private CompletableFuture<Void> rescanRanges() {
        ByteRangeSet corruptRanges = new ByteRangeSet();
        durableRanges.toList().forEach(corruptRanges::add);
        return disk.submitTask(files -> files.scanStream(key)).thenAccept(valid -> {
            valid.ranges().forEach(corruptRanges::remove);
            for (ByteRange range : corruptRanges.toList()) {
                LOG.warn(
                        "stream {} is corrupt from offset {} to {}; repairing from peers",
                        key,
                        range.start(),
                        range.end());
                durableRanges.remove(range);
                directoryEntryDurable = false;
                recordChange();
                changes.recordLoss(key.runId());
                onDataLoss.accept(key);
            }
        });
    }

    /** Follows every change of {@link #getState}, or the peers would never learn of it. */
    private void recordChange() {
        if (!discarded) {
            changeSequence = changes.recordChange(key, changeSequence);
        }
    }

    private boolean bindWriter(long candidateId) {
        if (writerId == StreamState.NO_WRITER && candidateId != StreamState.NO_WRITER) {
            writerId = candidateId;
            recordChange();
        }
        return candidateId == writerId || candidateId == StreamState.NO_WRITER;
    }

    /** Is present if {@code batches} complete the stream, and this process itself has fsynced all the others. */
    private OptionalLong findCompleteEndOffset(List<Batch> batches) {
        batches.stream().filter(Batch::isClose).forEach(batch -> closeEndOffset = batch.getEndOffset());
        if (closeEndOffset == 0 || loadedEndOffset > 0 || batches.isEmpty()) {
            return OptionalLong.empty();
        }
        ByteRangeSet ranges = new ByteRangeSet();
        durableRanges.toList().forEach(ranges::add);
        batches.forEach(batch -> ranges.add(ByteRange.ofBatch(batch)));
        return ranges.findGap(0) == closeEndOffset ? OptionalLong.of(closeEndOffset) : OptionalLong.empty();
    }

    private void startNextCommit() {
        Commit commit = nextCommit;
        nextCommit = null;
        committing = commit != null;
        if (commit == null) {
            return;
        }
        boolean syncsDirectory = !commit.batches().isEmpty() && !directoryEntryDurable;
        boolean writesFence = fenced && !fenceDurable;
        OptionalLong completeEndOffset = findCompleteEndOffset(commit.batches());
        CompletableFuture<Boolean> written = disk.submitTask(files -> {
            if (!commit.batches().isEmpty()) {
                files.writeBatches(key, commit.batches());
            }
            if (syncsDirectory) {
                files.syncDirectory();
            }
            if (completeEndOffset.isPresent()) {
                files.writeCompletion(key, completeEndOffset.getAsLong());
            }
            if (writesFence) {
                files.writeFence(key);
            }
            return true;
        });
        Futures.addCallbacks(
                written,
                _ -> {
                    directoryEntryDurable |= syncsDirectory;
                    fenceDurable |= writesFence;
                    commit.batches().forEach(batch -> durableRanges.add(ByteRange.ofBatch(batch)));
                    if (!commit.batches().isEmpty()) {
                        recordChange();
                    }
                    startNextCommit();
                    commit.durable().complete(true);
                },
                failure -> {
                    startNextCommit();
                    commit.durable().completeExceptionally(failure);
                });
    }
}
