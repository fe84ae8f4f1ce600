package dev.effectcert.witness.writer;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.HashChain;
import dev.effectcert.witness.rpc.BatchAppender;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.Vote;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Replicates one stream. Each batch goes to all three replicas, is retried until two have stored it, and is then
 * forgotten: the third replica's gaps are left to repair, so it costs neither time nor memory here. Owned by the lane's
 * event loop.
 */
final class StreamWriter {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int MIN_PIPELINED_BATCH_BYTES = 32 << 10;
    private static final int TARGET_BATCH_BYTES = 256 << 10;
    private static final long RETRY_DELAY_NS = Duration.ofMillis(20).toNanos();
    private static final long MIN_PROBE_INTERVAL_NS = Duration.ofMillis(100).toNanos();
    private static final long MAX_PROBE_INTERVAL_NS = Duration.ofSeconds(1).toNanos();

    private final StreamKey key;
    private final long writerId;
    private final List<? extends BatchAppender> replicas;
    private final Scheduler scheduler;
    private final BiConsumer<StreamWriter, List<PendingRecord>> onCommit;
    private final Consumer<StreamKey> onFenced;
    private final HashChain chain;
    private final Deque<PendingRecord> queued = new ArrayDeque<>();
    private final Deque<InFlightBatch> inFlight = new ArrayDeque<>();
    private long queuedBytes;
    private long lastBatchedIndex = -1;
    private long committedBatchCount;
    private long averageLatencyNs;
    private long nextProbeNs;

    StreamWriter(
            StreamKey key,
            long writerId,
            List<? extends BatchAppender> replicas,
            Scheduler scheduler,
            BiConsumer<StreamWriter, List<PendingRecord>> onCommit,
            Consumer<StreamKey> onFenced) {
        this.key = key;
        this.writerId = writerId;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.onCommit = onCommit;
        this.onFenced = onFenced;
        this.chain = new HashChain(key.runId(), key.stream());
        this.nextProbeNs = scheduler.getNanoTime();
    }

    /** Queues {@code record}, unless the stream holds it from before the lane moved to another shard. */
    void enqueueRecord(PendingRecord record) {
        if (record.pinned() || record.index() > lastBatchedIndex) {
            queued.add(record);
            queuedBytes += record.bytes().length;
        }
    }

    void dropUnpinnedRecords() {
        queued.removeIf(record -> !record.pinned());
        queuedBytes = queued.stream().mapToLong(record -> record.bytes().length).sum();
    }

    /**
     * Sends a small batch only when none is in flight: a replica runs one fsync of a stream at a time, so an earlier send
     * would only wait there. A larger batch is sent at once, so that its transfer overlaps the fsync in progress.
     */
    void sendQueuedRecords() {
        while (!queued.isEmpty()
                && (inFlight.isEmpty()
                        || (queuedBytes >= MIN_PIPELINED_BATCH_BYTES && countBytesInFlight() < WINDOW_BYTES))) {
            List<PendingRecord> records = takeRecords();
            startBatch(
                    chain.createBatch(
                            writerId, records.stream().map(PendingRecord::bytes).toList()),
                    records);
        }
    }

    /** Measures the latency of an idle shard with an empty batch, at a rate that a slow disk can sustain. */
    void sendProbe() {
        if (inFlight.isEmpty() && !chain.isClosed() && scheduler.getNanoTime() - nextProbeNs >= 0) {
            startBatch(chain.createBatch(writerId, List.of()), List.of());
        }
    }

    /** Sends the close record. Records that are still queued have become durable on another shard. */
    void sendClose() {
        if (!chain.isClosed()) {
            queued.clear();
            queuedBytes = 0;
            startBatch(chain.createCloseBatch(writerId), List.of());
        }
    }

    void retryFailedCalls() {
        long nowNs = scheduler.getNanoTime();
        inFlight.stream()
                .filter(batch -> nowNs - batch.sentNs >= RETRY_DELAY_NS)
                .toList()
                .forEach(this::sendBatch);
    }

    /** Estimates how long a new batch would wait for its majority. */
    long estimateLatencyNs() {
        return inFlight.isEmpty()
                ? averageLatencyNs
                : Math.max(averageLatencyNs, scheduler.getNanoTime() - inFlight.getFirst().createdNs);
    }

    boolean isSending() {
        return !inFlight.isEmpty();
    }

    boolean isSealed() {
        return chain.isClosed() && inFlight.isEmpty();
    }

    StreamId getStream() {
        return key.stream();
    }

    long getCommittedBatchCount() {
        return committedBatchCount;
    }

    StreamSeal getSeal() {
        return chain.toSeal();
    }

    private long countBytesInFlight() {
        return chain.getEndOffset() - inFlight.getFirst().batch.getOffset();
    }

    private List<PendingRecord> takeRecords() {
        List<PendingRecord> records = new ArrayList<>();
        int byteCount = 0;
        do {
            PendingRecord record = queued.removeFirst();
            records.add(record);
            byteCount += record.bytes().length;
            if (!record.pinned()) {
                lastBatchedIndex = record.index();
            }
        } while (!queued.isEmpty() && byteCount + queued.getFirst().bytes().length <= TARGET_BATCH_BYTES);
        queuedBytes -= byteCount;
        return records;
    }

    private void startBatch(Batch batch, List<PendingRecord> records) {
        inFlight.add(new InFlightBatch(batch, records, scheduler.getNanoTime()));
        sendBatch(inFlight.getLast());
    }

    private void sendBatch(InFlightBatch batch) {
        batch.sentNs = scheduler.getNanoTime();
        for (int index = 0; index < replicas.size(); index++) {
            int replicaIndex = index;
            if (batch.startCall(replicaIndex)) {
                Futures.addCallbacks(
                        replicas.get(replicaIndex).appendBatch(key, batch.batch),
                        vote -> countVote(batch, replicaIndex, vote),
                        _ -> batch.failCall(replicaIndex));
            }
        }
    }

    private void countVote(InFlightBatch batch, int replicaIndex, Vote vote) {
        batch.recordVote(replicaIndex, vote);
        if (batch.isRejected()) {
            onFenced.accept(key);
        }
        while (!inFlight.isEmpty() && inFlight.getFirst().isCommitted()) {
            InFlightBatch committed = inFlight.removeFirst();
            long nowNs = scheduler.getNanoTime();
            long latencyNs = nowNs - committed.createdNs;
            averageLatencyNs += (latencyNs - averageLatencyNs) / 4;
            nextProbeNs = nowNs + Math.clamp(4 * latencyNs, MIN_PROBE_INTERVAL_NS, MAX_PROBE_INTERVAL_NS);
            committedBatchCount++;
            onCommit.accept(this, committed.records);
        }
    }
}
