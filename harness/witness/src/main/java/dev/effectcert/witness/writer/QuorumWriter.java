package dev.effectcert.witness.writer;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.evidence.stream.RecordCodec;
import dev.effectcert.witness.rpc.BatchAppender;
import dev.effectcert.witness.rpc.Scheduler;
import dev.effectcert.witness.rpc.StreamKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/**
 * A lane's writer, as a state machine that is owned by the scheduler's event loop. Records go to the lane's preferred
 * shard. While that shard is slow they go to the fastest one, pending records included.
 */
public final class QuorumWriter implements EvidenceWriter {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(5);
    private static final long SLOW_LATENCY_NS = Duration.ofMillis(20).toNanos();
    private static final long RECOVERED_LATENCY_NS = SLOW_LATENCY_NS / 2;

    /**
     * Identifies a writer.
     *
     * @param writerId random and not 0, so that replicas can tell this instance from another writer of the same lane
     */
    public record Identity(String runId, int agent, int lane, long writerId) {}

    private final Scheduler scheduler;
    private final Runnable onClose;
    private final List<StreamWriter> streams = new ArrayList<>();
    private final Backlog backlog = new Backlog();
    private final CompletableFuture<List<StreamSeal>> seals = new CompletableFuture<>();
    private final StreamWriter preferredStream;
    private StreamWriter activeStream;
    private ObjLongConsumer<StreamId> commitListener = (_, _) -> {};
    private long appendCount;
    private boolean flushScheduled;
    private boolean tickScheduled;
    private boolean sealing;
    private long sealStartNs;
    private boolean closed;
    private volatile long stallDurationNs;

    /** Starts a writer on {@code shards}, the three replicas of each shard. {@code onClose} releases their connections. */
    public static QuorumWriter start(
            Identity identity,
            List<? extends List<? extends BatchAppender>> shards,
            int preferredShard,
            Scheduler scheduler,
            Runnable onClose) {
        QuorumWriter writer = new QuorumWriter(identity, shards, preferredShard, scheduler, onClose);
        scheduler.execute(() -> {
            // This binds every stream to the writer, and opens the connections before a failover needs them.
            writer.streams.forEach(StreamWriter::sendProbe);
            writer.runTick();
        });
        return writer;
    }

    private QuorumWriter(
            Identity identity,
            List<? extends List<? extends BatchAppender>> shards,
            int preferredShard,
            Scheduler scheduler,
            Runnable onClose) {
        this.scheduler = scheduler;
        this.onClose = onClose;
        for (int shard = 0; shard < shards.size(); shard++) {
            StreamKey key = new StreamKey(identity.runId(), new StreamId(identity.agent(), identity.lane(), shard));
            streams.add(new StreamWriter(
                    key, identity.writerId(), shards.get(shard), scheduler, this::completeRecords, this::failSeal));
        }
        preferredStream = streams.get(preferredShard);
        activeStream = preferredStream;
    }

    /** {@code listener} gets each stream's new count of acknowledged batches, before any callback of their records runs. */
    public void setCommitListener(ObjLongConsumer<StreamId> listener) {
        commitListener = listener;
    }

    @Override
    public void append(EvidenceRecord record, Runnable onDurable) {
        activeStream.enqueueRecord(acceptRecords(RecordCodec.encodeRecord(record), 1, false, onDurable));
    }

    @Override
    public void appendGroup(RecordGroup group, Runnable onDurable) {
        activeStream.enqueueRecord(
                acceptRecords(group.toBytes(), group.getRecords().size(), false, onDurable));
    }

    @Override
    public void appendToShard(int shard, EvidenceRecord record, Runnable onDurable) {
        streams.get(shard).enqueueRecord(acceptRecords(RecordCodec.encodeRecord(record), 1, true, onDurable));
    }

    @Override
    public boolean isFull() {
        return backlog.isFull();
    }

    @Override
    public void setDrainHandler(Runnable handler) {
        backlog.setDrainHandler(handler);
    }

    @Override
    public long getStallDurationNs() {
        return stallDurationNs;
    }

    @Override
    public CompletableFuture<List<StreamSeal>> seal() {
        if (!sealing) {
            sealing = true;
            sealStartNs = scheduler.getNanoTime();
            scheduleFlush();
        }
        return seals;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            seals.completeExceptionally(new IOException("the writer was closed before its streams were sealed"));
            onClose.run();
        }
    }

    private PendingRecord acceptRecords(byte[] bytes, int recordCount, boolean pinned, Runnable onDurable) {
        if (sealing) {
            throw new IllegalStateException("a record was appended after the seal");
        }
        if (bytes.length > Batch.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "an append has " + bytes.length + " bytes, above the limit of " + Batch.MAX_RECORD_BYTES);
        }
        PendingRecord pending =
                new PendingRecord(appendCount++, pinned, bytes, recordCount, scheduler.getNanoTime(), onDurable);
        backlog.addRecord(pending);
        scheduleFlush();
        return pending;
    }

    /** Defers the flush, so that the records of one event loop iteration share a batch. */
    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            scheduler.execute(this::flushStreams);
        }
    }

    private void flushStreams() {
        flushScheduled = false;
        scheduleTickIfBusy();
        if (seals.isDone()) {
            return;
        }
        streams.forEach(sealing && backlog.isEmpty() ? StreamWriter::sendClose : StreamWriter::sendQueuedRecords);
        if (sealing && streams.stream().allMatch(StreamWriter::isSealed)) {
            seals.complete(streams.stream().map(StreamWriter::getSeal).toList());
        }
    }

    private void completeRecords(StreamWriter stream, List<PendingRecord> records) {
        if (!closed) {
            commitListener.accept(stream.getStream(), stream.getCommittedBatchCount());
            scheduleFlush();
            records.forEach(backlog::completeRecord);
        }
    }

    private void failSeal(StreamKey key) {
        seals.completeExceptionally(
                new IOException("stream " + key + " is fenced, deleted or bound to another writer"));
    }

    /** An agent has a writer for each of hundreds of cells, so one with nothing pending sets no timer. */
    private void scheduleTickIfBusy() {
        if (!tickScheduled && (sealing || !backlog.isEmpty() || streams.stream().anyMatch(StreamWriter::isSending))) {
            tickScheduled = true;
            scheduler.scheduleTask(TICK_INTERVAL, this::runTick);
        }
    }

    private void runTick() {
        tickScheduled = false;
        if (closed || (seals.isDone() && !seals.isCompletedExceptionally())) {
            stallDurationNs = 0;
            return;
        }
        long nowNs = scheduler.getNanoTime();
        stallDurationNs = nowNs - backlog.findOldestAppendNs().orElse(sealing ? sealStartNs : nowNs);
        if (!seals.isDone()) {
            maintainStreams();
        }
        scheduleTickIfBusy();
    }

    private void maintainStreams() {
        for (StreamWriter stream : streams) {
            stream.retryFailedCalls();
            if (!stream.equals(activeStream) && stream.estimateLatencyNs() > RECOVERED_LATENCY_NS) {
                stream.sendProbe();
            }
        }
        StreamWriter selected = selectStream();
        if (!selected.equals(activeStream)) {
            activeStream.dropUnpinnedRecords();
            activeStream = selected;
            backlog.getUnpinnedRecords().forEach(selected::enqueueRecord);
            scheduleFlush();
        }
    }

    /** A move stores pending records twice, so it needs a shard at least twice as fast as the active one. */
    private StreamWriter selectStream() {
        if (preferredStream.estimateLatencyNs() <= RECOVERED_LATENCY_NS) {
            return preferredStream;
        }
        StreamWriter fastest = Collections.min(streams, Comparator.comparingLong(StreamWriter::estimateLatencyNs));
        return activeStream.estimateLatencyNs() > Math.max(SLOW_LATENCY_NS, 2 * fastest.estimateLatencyNs())
                ? fastest
                : activeStream;
    }
}
