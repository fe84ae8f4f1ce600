package dev.effectcert.witness.replica;

import dev.effectcert.witness.rpc.Cursor;
import dev.effectcert.witness.rpc.Losses;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.StreamKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Orders a replica's streams and tombstones by their last change, so that a reader with a cursor pays nothing for those that have
 * not changed. It is not stored: a reader starts again after a restart. Owned by the replica's event loop.
 */
final class ChangeLog {
    /** The sequence of a stream that has no entry. */
    static final long NO_SEQUENCE = 0;

    record Page(List<StreamKey> keys, List<String> deletedRuns, Cursor cursor, boolean isLast) {}

    private final long instanceId;
    private final NavigableMap<Long, StreamKey> keysBySequence = new TreeMap<>();
    private final NavigableMap<Long, String> deletedRunsBySequence = new TreeMap<>();
    private final NavigableMap<Long, String> lossRunsBySequence = new TreeMap<>();
    private final Map<String, Long> lossSequencesByRun = new HashMap<>();
    private long lastSequence = NO_SEQUENCE;

    ChangeLog(long instanceId) {
        this.instanceId = instanceId;
    }

    /** Moves the stream's entry from {@code previousSequence} to the end, and returns its new sequence. */
    long recordChange(StreamKey key, long previousSequence) {
        removeEntry(previousSequence);
        keysBySequence.put(++lastSequence, key);
        return lastSequence;
    }

    void removeEntry(long sequence) {
        keysBySequence.remove(sequence);
    }

    void recordTombstone(String runId) {
        deletedRunsBySequence.put(++lastSequence, runId);
    }

    void recordLoss(String runId) {
        Long previousSequence = lossSequencesByRun.put(runId, ++lastSequence);
        if (previousSequence != null) {
            lossRunsBySequence.remove(previousSequence);
        }
        lossRunsBySequence.put(lastSequence, runId);
    }

    Page readPage(Cursor cursor) {
        long startSequence = resolveCursor(cursor);
        List<Map.Entry<Long, StreamKey>> entries = new ArrayList<>();
        // A stream of this view would count all its entries first.
        Iterator<Map.Entry<Long, StreamKey>> remaining =
                keysBySequence.tailMap(startSequence, false).entrySet().iterator();
        while (remaining.hasNext() && entries.size() < ReplicaApi.MAX_LISTED_STREAMS) {
            entries.add(remaining.next());
        }
        long endSequence = remaining.hasNext() ? entries.getLast().getKey() : lastSequence;
        return new Page(
                entries.stream().map(Map.Entry::getValue).toList(),
                List.copyOf(deletedRunsBySequence
                        .subMap(startSequence, false, endSequence, true)
                        .values()),
                new Cursor(instanceId, endSequence),
                !remaining.hasNext());
    }

    Losses listLosses(Cursor cursor) {
        return new Losses(
                List.copyOf(
                        lossRunsBySequence.tailMap(resolveCursor(cursor), false).values()),
                new Cursor(instanceId, lastSequence));
    }

    private long resolveCursor(Cursor cursor) {
        return cursor.instanceId() == instanceId ? cursor.sequence() : NO_SEQUENCE;
    }
}
