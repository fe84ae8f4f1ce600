package dev.effectcert.evidence;

import dev.effectcert.evidence.event.Event;
import java.util.concurrent.CompletableFuture;

/** Appends an agent's events to its evidence. Every method is thread-safe and never blocks. */
public interface Recorder {
    /**
     * Gives {@code event} the next sequence and the current time before it returns, so that program order is evidence
     * order. An event after the seal is ignored.
     */
    void recordEvent(Event event);

    /** Completes once every event that was recorded before this call is stored on a majority of replicas. */
    CompletableFuture<Void> flushRecords();

    /** Reads the clock of {@link dev.effectcert.evidence.EvidenceRecord#timeNs}. */
    long getTimeNs();
}
