package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.witness.writer.EvidenceWriter;
import io.vertx.core.Context;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;

/** A writer whose quorum the test controls. */
final class MemoryWriter implements EvidenceWriter {
    final List<EvidenceRecord> records = new CopyOnWriteArrayList<>();
    final Map<RecordId, Integer> requestedShards = new ConcurrentHashMap<>();
    volatile long stallDurationNs;

    private final Context context;
    private final StreamId stream;
    private final Deque<Runnable> callbacks = new ConcurrentLinkedDeque<>();
    private Runnable drainHandler;
    private volatile boolean hasQuorum = true;
    private volatile int capacity = Integer.MAX_VALUE;

    MemoryWriter(Context context, int lane) {
        this.context = context;
        stream = new StreamId(GatewayFixture.AGENT, lane, 0);
    }

    void loseQuorum(int recordCapacity) {
        hasQuorum = false;
        capacity = recordCapacity;
    }

    void restoreQuorum() {
        hasQuorum = true;
        context.runOnContext(_ -> runCallbacks());
    }

    @Override
    public void append(EvidenceRecord record, Runnable onDurable) {
        records.add(record);
        callbacks.add(onDurable);
        context.runOnContext(_ -> runCallbacks());
    }

    @Override
    public void appendToShard(int shard, EvidenceRecord record, Runnable onDurable) {
        requestedShards.put(record.id(), shard);
        append(record, onDurable);
    }

    @Override
    public boolean isFull() {
        return callbacks.size() >= capacity;
    }

    @Override
    public void setDrainHandler(Runnable handler) {
        drainHandler = handler;
    }

    @Override
    public long getStallDurationNs() {
        return stallDurationNs;
    }

    @Override
    public CompletableFuture<List<StreamSeal>> seal() {
        return CompletableFuture.completedFuture(List.of(new StreamSeal(stream, records.size(), "", true)));
    }

    @Override
    public void close() {}

    private void runCallbacks() {
        if (hasQuorum) {
            while (!callbacks.isEmpty()) {
                callbacks.remove().run();
            }
            drainHandler.run();
        }
    }
}
