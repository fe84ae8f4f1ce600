package dev.effectcert.witness.replica;

import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reads every stored batch in turn, so that corruption is repaired before a second copy is lost. Owned by the replica's
 * event loop.
 */
final class Scrubber {
    private static final Duration READ_INTERVAL = Duration.ofMillis(200);
    // An operator waits for the first pass before taking down another node.
    private static final long FIRST_PASS_BYTES_PER_SECOND = 100 << 20;

    // A read of a small stream costs about as much as this many more bytes.
    private static final int READ_OVERHEAD_BYTES = 16 << 10;
    private static final long FIRST_PASS_BYTES_PER_MS = FIRST_PASS_BYTES_PER_SECOND / 1000;

    private record Segment(StreamKey key, long start, long end) {}

    private final StreamStore store;
    private final Scheduler scheduler;
    private final Deque<String> unreadRunIds = new ArrayDeque<>();
    private final Deque<Segment> unread = new ArrayDeque<>();
    private long unpacedBytes;
    private boolean isFirstPass = true;

    Scrubber(StreamStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    void startScrubbing() {
        unreadRunIds.addAll(store.listRunIds());
        readNextSegment();
    }

    /** True until every batch that the disk held at the start has been read. */
    boolean isFirstPass() {
        return isFirstPass;
    }

    /** One run at a time, so that the event loop is never occupied with all that is stored. */
    private void listSegments(String runId) {
        for (StoredStream stream : store.listStreams(runId)) {
            StreamState state = stream.getState();
            state.ranges().forEach(range -> unread.add(new Segment(state.key(), range.start(), range.end())));
        }
    }

    private void scheduleRead(int readByteCount) {
        if (!isFirstPass) {
            scheduler.scheduleTask(READ_INTERVAL, this::readNextSegment);
            return;
        }
        // A timer takes at least 1 ms, so several small reads share one.
        unpacedBytes += readByteCount + READ_OVERHEAD_BYTES;
        long delayMs = unpacedBytes / FIRST_PASS_BYTES_PER_MS;
        unpacedBytes %= FIRST_PASS_BYTES_PER_MS;
        if (delayMs > 0) {
            scheduler.scheduleTask(Duration.ofMillis(delayMs), this::readNextSegment);
        } else {
            scheduler.execute(this::readNextSegment);
        }
    }

    private void readNextSegment() {
        while (unread.isEmpty() && !unreadRunIds.isEmpty()) {
            listSegments(unreadRunIds.removeFirst());
        }
        if (unread.isEmpty()) {
            isFirstPass = false;
            unreadRunIds.addAll(store.listRunIds());
            scheduleRead(0);
            return;
        }
        Segment segment = unread.removeFirst();
        store.findStream(segment.key())
                .ifPresentOrElse(
                        stream -> Futures.addCallbacks(
                                stream.readBatches(segment.start()),
                                bytes -> finishRead(segment, bytes.length),
                                _ -> scheduleRead(0)),
                        () -> scheduleRead(0));
    }

    private void finishRead(Segment segment, int byteCount) {
        if (byteCount > 0 && segment.start() + byteCount < segment.end()) {
            unread.addFirst(new Segment(segment.key(), segment.start() + byteCount, segment.end()));
        }
        scheduleRead(byteCount);
    }
}
