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

    private record Segment(StreamKey key, long start, long end) {}

    private final StreamStore store;
    private final Scheduler scheduler;
    private final Deque<Segment> unread = new ArrayDeque<>();
    private boolean isFirstPass = true;

    Scrubber(StreamStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    void startScrubbing() {
        listSegments();
        readNextSegment();
    }

    /** True until every batch that the disk held at the start has been read. */
    boolean isFirstPass() {
        return isFirstPass;
    }

    private void listSegments() {
        for (StreamState state : store.getInventory().streams()) {
            state.ranges().forEach(range -> unread.add(new Segment(state.key(), range.start(), range.end())));
        }
    }

    private void scheduleRead(int readByteCount) {
        Duration delay = isFirstPass
                ? Duration.ofMillis(1 + readByteCount * 1000L / FIRST_PASS_BYTES_PER_SECOND)
                : READ_INTERVAL;
        scheduler.scheduleTask(delay, this::readNextSegment);
    }

    private void readNextSegment() {
        if (unread.isEmpty()) {
            isFirstPass = false;
            listSegments();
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
