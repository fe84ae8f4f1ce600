package dev.effectcert.experiment.check;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.witness.writer.EvidenceWriter;
import io.vertx.core.Context;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Keeps a gateway's events in memory, because a contract check has no witness nodes. Thread-safe. */
final class EventLog {
    private static final int MAX_EVENTS = 10_000;

    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>(MAX_EVENTS);

    <T extends Event> Stream<T> streamEvents(Class<T> type) {
        ContractViolationException.requireCondition(
                events.remainingCapacity() > 0,
                "The hosts sent about " + MAX_EVENTS
                        + " requests for a few steps. Stop sending after a 204 or a 4xx status.");
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    /** Lists the ends that a service or a peer caused. Unlike {@link #streamEvents}, it does not fail once the log is full. */
    List<ConnectionEnded> listClosures() {
        return events.stream()
                .filter(ConnectionEnded.class::isInstance)
                .map(ConnectionEnded.class::cast)
                .filter(end -> end.initiator() == Initiator.TARGET || end.initiator() == Initiator.ANNOUNCEMENT)
                .toList();
    }

    EvidenceWriter openWriter(Context context) {
        return new EvidenceWriter() {
            @Override
            public void append(EvidenceRecord record, Runnable onDurable) {
                if (events.offer(record.event())) {
                    context.runOnContext(_ -> onDurable.run());
                }
            }

            @Override
            public void appendToShard(int shard, EvidenceRecord record, Runnable onDurable) {
                append(record, onDurable);
            }

            @Override
            public boolean isFull() {
                return false;
            }

            @Override
            public void setDrainHandler(Runnable handler) {}

            @Override
            public long getStallDurationNs() {
                return 0;
            }

            @Override
            public CompletableFuture<List<StreamSeal>> seal() {
                return CompletableFuture.completedFuture(List.of());
            }

            @Override
            public void close() {}
        };
    }
}
