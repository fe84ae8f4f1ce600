package dev.effectcert.gateway;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.StallMonitor;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.Sender;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop with its own connections, which reads attempts, passes them to its {@link Lane} and acks them. That
 * thread owns the mutable state. Other threads use {@link #recordEvent}, the getters and the methods that return futures.
 */
final class ConnectionLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLoop.class);

    private final GatewayConfig config;
    private final Sequencer sequencer;
    private final EventLoop eventLoop;
    private final Lane lane;
    private final RequestBuffer requests;
    private final long lateAckThresholdNs;
    private final Set<Connection> connections = new HashSet<>();
    private final Map<RecordId, PendingAttempt> unackedAttempts = new HashMap<>();
    private final SingleWriterRecorder latenciesNs = new SingleWriterRecorder(GatewayLoops.LATENCY_DIGITS);
    private final StallMonitor stalls;

    ConnectionLoop(GatewayConfig config, Sequencer sequencer, EventLoop eventLoop, Lane lane) {
        this.config = config;
        this.sequencer = sequencer;
        this.eventLoop = eventLoop;
        this.lane = lane;
        requests = new RequestBuffer(lane, this::submitTask);
        lateAckThresholdNs = config.plan().getSettleTime().toNanos();
        stalls = new StallMonitor(config.plan().getStallThreshold(), this::recordEvent);
        stalls.monitorEventLoop(eventLoop);
        lane.addDrainHandler(() -> submitTask(() -> setOverloaded(false)));
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the times from read to quorum since the previous call. They leave out the holds of injected faults. */
    Histogram getIntervalLatencies() {
        return latenciesNs.getIntervalHistogram();
    }

    long getTimeNs() {
        return sequencer.getTimeNs();
    }

    long getLateAckThresholdNs() {
        return lateAckThresholdNs;
    }

    long getElapsedNs(long timeNs) {
        return sequencer.getTimeNs() - timeNs;
    }

    boolean isAckLate(long timeNs) {
        return getElapsedNs(timeNs) > lateAckThresholdNs;
    }

    boolean isSealCommitted() {
        return sequencer.isCommitted();
    }

    boolean isOverloaded() {
        return stalls.isReadingPaused();
    }

    void addConnection(Connection connection) {
        connections.add(connection);
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    void addUnackedAttempt(RecordId id, PendingAttempt attempt) {
        unackedAttempts.put(id, attempt);
    }

    void removeUnackedAttempt(RecordId id) {
        unackedAttempts.remove(id);
    }

    /** Queues {@code task} from any thread. It is discarded once the gateway is closed. */
    void submitTask(Runnable task) {
        ShutdownGuard.submitTask(eventLoop, task);
    }

    /** Keeps the failure of a hook from reaching the writer, and from going unnoticed by the judge. */
    void runGuarded(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException e) {
            LOG.error("a gateway hook failed", e);
            recordEvent(new HarnessFailed("a gateway hook failed: " + e));
        }
    }

    void recordEvent(Event event) {
        sequencer.sequenceEvent(event, lane::appendRecord);
    }

    /** Returns the record of {@code request}, or null if the seal is committed. Runs {@code onSealed} if it is not stored. */
    @Nullable
    EvidenceRecord recordRequest(Event request, Runnable onDurable, Runnable onSealed) {
        if (lane.isFull()) {
            setOverloaded(true);
        }
        Sequencer.SequencedRequest sequenced = sequencer.sequenceRequest(request);
        if (sequenced == null) {
            onSealed.run();
            return null;
        }
        EvidenceRecord record = sequenced.record();
        if (sequenced.isStored() == null) {
            storeRequest(record, onDurable);
        } else {
            var _ = sequenced
                    .isStored()
                    .thenAccept(isStored -> submitTask(isStored ? () -> storeRequest(record, onDurable) : onSealed));
        }
        return record;
    }

    private void storeRequest(EvidenceRecord record, Runnable onDurable) {
        Runnable completion = () -> finishRequest(record, onDurable);
        if (record.event() instanceof Attempt attempt && attempt.sender().equals(Sender.CANARY)) {
            lane.appendToShard(Canaries.getShardOfStep(config, attempt.step()), record, () -> submitTask(completion));
        } else {
            requests.addRecord(record, completion);
        }
    }

    /** Completes once the lane's queue holds every request that had its sequence number before this call. */
    CompletableFuture<Void> submitRequests() {
        return CompletableFuture.runAsync(requests::submitRecords, eventLoop);
    }

    /** Completes after the tasks that are queued now, and after one whole poll of the sockets that follows them. */
    CompletableFuture<Void> drainSockets() {
        // An event loop polls its sockets between two timers if the first one sets the second.
        return awaitTimer().thenCompose(_ -> awaitTimer());
    }

    /** Submits the last requests, and records the stall and the acks missing for {@code minDelayNs}, which would otherwise look prompt. */
    CompletableFuture<Void> recordOpenOutcomes(long minDelayNs) {
        return CompletableFuture.runAsync(
                () -> {
                    requests.submitRecords();
                    stalls.recordStall();
                    List.copyOf(unackedAttempts.values()).stream()
                            .filter(attempt -> attempt.isUnackedFor(minDelayNs))
                            .forEach(attempt -> attempt.recordMissingAck(AckOutcome.WITHHELD));
                },
                eventLoop);
    }

    /** See {@link Gateway#findCompleteNs}. */
    CompletableFuture<Long> findCompleteNs() {
        return CompletableFuture.supplyAsync(
                () -> {
                    long nowNs = getTimeNs();
                    stalls.recordStall();
                    return LongStream.concat(
                                    unackedAttempts.values().stream().flatMapToLong(PendingAttempt::streamOpenWaitsNs),
                                    connections.stream().flatMapToLong(Connection::streamOpenWaitsNs))
                            .reduce(nowNs, Math::min);
                },
                eventLoop);
    }

    /** Leaves nothing on the event loop, which other gateways may share. */
    CompletableFuture<Void> closeConnections() {
        return CompletableFuture.runAsync(
                () -> {
                    stalls.stopMonitoring();
                    List.copyOf(connections).forEach(Connection::closeChannel);
                },
                eventLoop);
    }

    private CompletableFuture<Void> awaitTimer() {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        var _ = eventLoop.schedule(() -> timer.complete(null), 1, TimeUnit.MILLISECONDS);
        return timer;
    }

    private void finishRequest(EvidenceRecord record, Runnable onDurable) {
        if (record.event() instanceof Attempt attempt && attempt.sender().isEngineHost()) {
            latenciesNs.recordValue(getElapsedNs(record.timeNs()));
        }
        runGuarded(onDurable);
    }

    private void setOverloaded(boolean overloaded) {
        if (overloaded != isOverloaded()) {
            stalls.setReadingPaused(overloaded);
            List.copyOf(connections).forEach(Connection::updateReading);
        }
    }
}
