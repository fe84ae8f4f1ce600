package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.TimerAlignment;
import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.RunEvent.Watermark;
import dev.effectcert.witness.writer.EvidenceWriter;
import dev.effectcert.witness.writer.RecordGroup;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * A writer on an event loop of its own. Several {@link ConnectionLoop}s share it, so that their records share a batch
 * and an fsync. Thread-safe: records reach the writer in the order of the calls, and callbacks run on its event loop.
 */
final class Lane {
    /** More than a cell records between two canaries, so it applies only while those fail. */
    static final int MAX_ROUTINE_EVENTS = 4;

    private static final long MIN_IDLE_NS = Duration.ofSeconds(10).toNanos();

    private record Flush(long recordCount, CompletableFuture<Void> completion) {}

    private final EvidenceWriter writer;
    private final EventLoop eventLoop;
    private final List<Runnable> drainHandlers = new CopyOnWriteArrayList<>();
    private final Duration maxEventDelay;

    // These three are guarded by this.
    private List<EvidenceRecord> deferredEvents = new ArrayList<>();
    private boolean isTimerSet;
    private long lastActivityNs;

    // These four belong to the event loop.
    private final List<CompletableFuture<Void>> shardAppends = new ArrayList<>();
    private final Deque<Flush> flushes = new ArrayDeque<>();
    private long appendedCount;
    private long durableCount;

    /**
     * Must be called on {@code eventLoop}, to which {@code writer} is confined.
     *
     * @param maxEventDelay how long an event, for which no ack waits, may wait to share the batch of later records
     */
    Lane(EvidenceWriter writer, EventLoop eventLoop, Duration maxEventDelay) {
        this.maxEventDelay = maxEventDelay;
        this.writer = writer;
        this.eventLoop = eventLoop;
        writer.setDrainHandler(() -> drainHandlers.forEach(Runnable::run));
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    long getStorageDelayNs() {
        return writer.getStallDurationNs();
    }

    boolean isFull() {
        return writer.isFull();
    }

    void addDrainHandler(Runnable handler) {
        drainHandlers.add(handler);
    }

    synchronized void appendRecord(EvidenceRecord record) {
        deferredEvents.add(record);
        boolean isRoutine = isRoutine(record);
        if (!isRoutine && !(record.event() instanceof Watermark)) {
            lastActivityNs = record.timeNs();
        }
        if (maxEventDelay.isZero() || (isRoutine && !isTimerSet && deferredEvents.size() >= MAX_ROUTINE_EVENTS)) {
            submitEvents();
        } else if (!isRoutine && !isTimerSet) {
            isTimerSet = true;
            Duration delay = TimerAlignment.alignDelay(Duration.ZERO, maxEventDelay);
            ShutdownGuard.submitTask(
                    task -> {
                        var _ = eventLoop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
                    },
                    this::submitEvents);
        }
    }

    /** Returns whether {@code record} only says that nothing has happened, and so can wait for the batch of the next canary. */
    private boolean isRoutine(EvidenceRecord record) {
        return record.event() instanceof CanaryPlanted
                || (record.event() instanceof Watermark && record.timeNs() - lastActivityNs > MIN_IDLE_NS);
    }

    synchronized void appendGroup(RecordGroup group, Runnable onDurable) {
        lastActivityNs = group.getRecords().getLast().timeNs();
        submitTask(() -> writer.appendGroup(group, countAppend(onDurable)));
    }

    /** A flush does not wait for this record, so that a slow {@code shard} delays only its own canaries. */
    void appendToShard(int shard, EvidenceRecord record, Runnable onDurable) {
        submitTask(() -> {
            CompletableFuture<Void> append = new CompletableFuture<>();
            shardAppends.removeIf(CompletableFuture::isDone);
            shardAppends.add(append);
            writer.appendToShard(shard, record, () -> {
                onDurable.run();
                append.complete(null);
            });
        });
    }

    /** Completes once the records of all earlier calls of {@link #appendToShard} are stored. */
    CompletableFuture<Void> flushShardRecords() {
        return CompletableFuture.completedFuture(shardAppends)
                .thenComposeAsync(
                        appends -> CompletableFuture.allOf(appends.toArray(CompletableFuture<?>[]::new)), eventLoop);
    }

    CompletableFuture<Void> flushRecords() {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        submitTask(() -> {
            flushes.add(new Flush(appendedCount, completion));
            completeFlushes();
        });
        return completion;
    }

    CompletableFuture<List<StreamSeal>> sealStreams() {
        submitEvents();
        return CompletableFuture.completedFuture(writer).thenComposeAsync(EvidenceWriter::seal, eventLoop);
    }

    CompletableFuture<Void> closeWriter() {
        return CompletableFuture.runAsync(writer::close, eventLoop);
    }

    /** Each earlier event precedes {@code task}, so no ack is sent before the events that it follows are stored. */
    private synchronized void submitTask(Runnable task) {
        List<EvidenceRecord> events = deferredEvents.isEmpty() ? List.of() : deferredEvents;
        if (!events.isEmpty()) {
            deferredEvents = new ArrayList<>();
        }
        isTimerSet = false;
        ShutdownGuard.submitTask(eventLoop, () -> {
            events.forEach(event -> writer.append(event, countAppend(() -> {})));
            task.run();
        });
    }

    private synchronized void submitEvents() {
        if (!deferredEvents.isEmpty()) {
            submitTask(() -> {});
        }
    }

    /** Returns the callback of an append for which later flushes wait. */
    private Runnable countAppend(Runnable onDurable) {
        appendedCount++;
        return () -> {
            durableCount++;
            onDurable.run();
            completeFlushes();
        };
    }

    private void completeFlushes() {
        while (!flushes.isEmpty() && flushes.element().recordCount() <= durableCount) {
            flushes.remove().completion().complete(null);
        }
    }
}
