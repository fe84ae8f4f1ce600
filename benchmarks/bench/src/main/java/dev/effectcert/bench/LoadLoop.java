package dev.effectcert.bench;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * One event loop's share of the load. In an open loop, latency counts from the time at which a request was due, even if
 * no client was idle then, so a stall is charged to every request that it delays. That event loop owns the state until
 * the future of {@link #startLoad} completes.
 */
final class LoadLoop {
    static final int LATENCY_DIGITS = 3;

    private final EventLoop eventLoop;
    private final Workload workload;
    private final LoadSpec spec;
    private final SplittableRandom arrivals;
    private final Deque<EffectStore.Client> idleClients = new ArrayDeque<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final BitSet ackedIndexes = new BitSet();
    private final Histogram latenciesNs = new Histogram(LATENCY_DIGITS);

    private int nextIndex;
    private int inFlightCount;
    private boolean isTimerSet;
    private long nextDueNs;
    private long measureStartNs;
    private long endNs;
    private long lastAckNs;
    private long maxAckGapNs;
    private long measuredAckCount;

    LoadLoop(EventLoop eventLoop, Workload workload, LoadSpec spec, int loop) {
        this.eventLoop = eventLoop;
        this.workload = workload;
        this.spec = spec;
        arrivals = new SplittableRandom(workload.seed() + loop);
        nextIndex = loop;
    }

    void addClient(EffectStore.Client client) {
        idleClients.add(client);
    }

    /** Completes once every request that was due before the end of the measured period has its ack. */
    CompletableFuture<Void> startLoad(long startNs) {
        nextDueNs = startNs;
        measureStartNs = startNs + spec.warmup().toNanos();
        lastAckNs = measureStartNs;
        endNs = measureStartNs + spec.duration().toNanos();
        eventLoop.execute(this::sendDueEffects);
        return completion;
    }

    BitSet getAckedIndexes() {
        return ackedIndexes;
    }

    Histogram getLatenciesNs() {
        return latenciesNs;
    }

    long getMaxAckGapNs() {
        return maxAckGapNs;
    }

    long getMeasuredAckCount() {
        return measuredAckCount;
    }

    private void sendDueEffects() {
        long nowNs = System.nanoTime();
        Integer offeredRate = spec.offeredRate();
        if (offeredRate == null) {
            nextDueNs = nowNs;
        }
        while (nextDueNs <= nowNs && nextDueNs < endNs && !idleClients.isEmpty()) {
            long dueNs = nextDueNs;
            if (offeredRate != null) {
                nextDueNs += (long) (arrivals.nextExponential() * 1e9 * spec.eventLoopCount() / offeredRate);
            }
            sendEffect(idleClients.pop(), dueNs);
        }
        if (nextDueNs >= endNs) {
            if (inFlightCount == 0) {
                completion.complete(null);
            }
        } else if (nextDueNs > nowNs && !isTimerSet) {
            isTimerSet = true;
            var _ = eventLoop.schedule(this::fireTimer, nextDueNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void fireTimer() {
        isTimerSet = false;
        sendDueEffects();
    }

    private void sendEffect(EffectStore.Client client, long dueNs) {
        int index = nextIndex;
        nextIndex += spec.eventLoopCount();
        inFlightCount++;
        CompletableFuture<?> ack = client.sendEffect(workload.createEffect(index));
        // Running the callback of a complete future here would recurse without bound.
        Executor executor = ack.isDone() ? eventLoop : this::runOnEventLoop;
        var _ = ack.whenCompleteAsync(
                (_, failure) -> {
                    if (failure == null) {
                        recordAck(index, dueNs);
                        idleClients.push(client);
                        sendDueEffects();
                    } else {
                        completion.completeExceptionally(failure);
                    }
                },
                executor);
    }

    /** Runs {@code task} at once if possible, so that one connection's next requests wait for no other's acks. */
    private void runOnEventLoop(Runnable task) {
        if (eventLoop.inEventLoop()) {
            task.run();
        } else {
            eventLoop.execute(task);
        }
    }

    private void recordAck(int index, long dueNs) {
        long nowNs = System.nanoTime();
        inFlightCount--;
        ackedIndexes.set(index);
        if (nowNs >= measureStartNs) {
            latenciesNs.recordValue(nowNs - dueNs);
            maxAckGapNs = Math.max(maxAckGapNs, nowNs - lastAckNs);
            lastAckNs = nowNs;
            measuredAckCount += nowNs < endNs ? 1 : 0;
        }
    }
}
