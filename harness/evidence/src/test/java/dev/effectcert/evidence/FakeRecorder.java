package dev.effectcert.evidence;

import dev.effectcert.evidence.event.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Collects events in memory, on a clock that the test sets. */
public final class FakeRecorder implements Recorder {
    public final List<Event> events = new CopyOnWriteArrayList<>();
    public volatile long timeNs;

    @Override
    public void recordEvent(Event event) {
        events.add(event);
    }

    @Override
    public CompletableFuture<Void> flushRecords() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long getTimeNs() {
        return timeNs;
    }
}
