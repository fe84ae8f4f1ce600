package dev.effectcert.witness.writer;

import dev.effectcert.witness.rpc.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** A lane's records that no shard has committed yet, and the back-pressure on them. Owned by the lane's event loop. */
final class Backlog {
    private static final long FULL_BYTES = 16 << 20;
    /** Stands for the request and the callback that each record keeps reachable. */
    private static final int RECORD_OVERHEAD_BYTES = 256;

    private final Deque<PendingRecord> unpinned = new ArrayDeque<>();
    private final SequencedSet<PendingRecord> pinned = new LinkedHashSet<>();
    private Runnable drainHandler = () -> {};
    private long byteCount;
    // Other threads read this.
    private volatile boolean full;

    void addRecord(PendingRecord record) {
        (record.pinned() ? pinned : unpinned).add(record);
        byteCount += estimateBytes(record);
        if (byteCount >= FULL_BYTES) {
            full = true;
        }
    }

    /** Runs the callback of {@code record}, unless another shard committed the record first. */
    void completeRecord(PendingRecord record) {
        if (record.pinned()) {
            pinned.remove(record);
        } else if (unpinned.isEmpty() || record.index() < unpinned.getFirst().index()) {
            return;
        } else if (unpinned.removeFirst().index() != record.index()) {
            throw new IllegalStateException("record " + record.index() + " was committed before its predecessor");
        }
        byteCount -= estimateBytes(record);
        Futures.runCallback(record.onDurable());
        if (full && byteCount <= FULL_BYTES / 2) {
            full = false;
            Futures.runCallback(drainHandler);
        }
    }

    Iterable<PendingRecord> getUnpinnedRecords() {
        return unpinned;
    }

    /** Pinned records count only once they cause back-pressure, because the others flow past a shard that is down. */
    OptionalLong findOldestAppendNs() {
        return Stream.of(unpinned, full ? pinned : List.<PendingRecord>of())
                .filter(records -> !records.isEmpty())
                .mapToLong(records -> records.getFirst().appendedNs())
                .min();
    }

    boolean isEmpty() {
        return byteCount == 0;
    }

    boolean isFull() {
        return full;
    }

    void setDrainHandler(Runnable handler) {
        drainHandler = handler;
    }

    private static int estimateBytes(PendingRecord record) {
        return record.bytes().length + record.recordCount() * RECORD_OVERHEAD_BYTES;
    }
}
