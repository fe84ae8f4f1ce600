package dev.effectcert.gateway;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.LatencySample;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.RunEvent.WitnessStalled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The connection loops and lanes of one gateway, and the operations that span them. Thread-safe. */
final class GatewayLoops implements Recorder {
    static final int LATENCY_DIGITS = 2;

    private static final long WITNESS_STALL_NS = TimeUnit.SECONDS.toNanos(1);

    private final Sequencer sequencer;
    private final List<ConnectionLoop> loops;
    private final List<Lane> lanes;

    GatewayLoops(Sequencer sequencer, List<ConnectionLoop> loops, List<Lane> lanes) {
        this.sequencer = sequencer;
        this.loops = loops;
        this.lanes = lanes;
    }

    @Override
    public void recordEvent(Event event) {
        loops.getFirst().recordEvent(event);
    }

    @Override
    public CompletableFuture<Void> flushRecords() {
        return callEach(loops, ConnectionLoop::submitRequests).thenCompose(_ -> callEach(lanes, Lane::flushRecords));
    }

    @Override
    public long getTimeNs() {
        return sequencer.getTimeNs();
    }

    long getStorageDelayNs() {
        return lanes.stream().mapToLong(Lane::getStorageDelayNs).max().orElseThrow();
    }

    void recordWitnessStall() {
        long delayNs = getStorageDelayNs();
        if (delayNs >= WITNESS_STALL_NS) {
            recordEvent(new WitnessStalled(delayNs));
        }
    }

    void recordLatencySample() {
        Histogram latenciesNs = new Histogram(LATENCY_DIGITS);
        loops.forEach(loop -> latenciesNs.add(loop.getIntervalLatencies()));
        recordEvent(new LatencySample(
                latenciesNs.getTotalCount(),
                latenciesNs.getValueAtPercentile(50),
                latenciesNs.getValueAtPercentile(99),
                latenciesNs.getMaxValue()));
    }

    CompletableFuture<Long> findCompleteNs() {
        return loops.stream()
                .map(ConnectionLoop::findCompleteNs)
                .reduce((first, second) -> first.thenCombine(second, Math::min))
                .orElseThrow();
    }

    /** Polls twice: once to accept the waiting connections, and once to read them. */
    CompletableFuture<Void> drainSockets() {
        return callEach(loops, ConnectionLoop::drainSockets)
                .thenCompose(_ -> callEach(loops, ConnectionLoop::drainSockets));
    }

    /** Confirms a prepared seal, and stores every record up to the confirmation, since the agent may not live to close its streams. */
    CompletableFuture<Void> confirmSeal() {
        // An attempt that is younger than the window has aborted the seal, and may still get its ack.
        return callEach(loops, loop -> loop.recordOpenOutcomes(sequencer.getQuietWindowNs()))
                .thenRun(() -> sequencer.confirmSeal(lanes.getFirst()::appendRecord))
                .thenCompose(_ -> flushRecords())
                .thenCompose(_ -> callEach(lanes, Lane::flushShardRecords));
    }

    /** Writes the last records and closes the streams. The seal must be committed. */
    CompletableFuture<List<StreamSeal>> sealStreams() {
        return callEach(loops, loop -> loop.recordOpenOutcomes(0)).thenCompose(_ -> {
            recordLatencySample();
            recordEvent(new Sealed());
            return lanes.stream()
                    .map(Lane::sealStreams)
                    .reduce(GatewayLoops::concatenateSeals)
                    .orElseThrow();
        });
    }

    CompletableFuture<Void> closeLoops() {
        return callEach(lanes, Lane::closeWriter).thenCompose(_ -> callEach(loops, ConnectionLoop::closeConnections));
    }

    private static <T> CompletableFuture<Void> callEach(
            List<T> targets, Function<T, CompletableFuture<Void>> operation) {
        return CompletableFuture.allOf(targets.stream().map(operation).toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<List<StreamSeal>> concatenateSeals(
            CompletableFuture<List<StreamSeal>> first, CompletableFuture<List<StreamSeal>> second) {
        return first.thenCombine(
                second,
                (head, tail) -> Stream.concat(head.stream(), tail.stream()).toList());
    }
}
