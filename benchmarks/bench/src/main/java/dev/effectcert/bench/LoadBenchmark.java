package dev.effectcert.bench;

import dev.effectcert.protocol.config.Durations;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Drives a store with a load, and then checks what it holds. Confined to one thread. */
public final class LoadBenchmark {
    private static final Duration ACK_TIMEOUT = Duration.ofMinutes(1);

    private final Workload workload;
    private final LoadSpec spec;
    private final List<LoadLoop> loops = new ArrayList<>();
    private long clientCpuNs;
    private long serverCpuNs;

    private LoadBenchmark(Workload workload, LoadSpec spec) {
        this.workload = workload;
        this.spec = spec;
    }

    /**
     * Blocks for the whole benchmark.
     *
     * @param faultTargets called after the warm-up, for the replicas of one shard with its leader, if any, first
     * @throws BenchmarkException if a request fails, or the stored effects differ from the acknowledged ones
     */
    public static LoadResult measureStore(
            EffectStore store, Workload workload, LoadSpec spec, Supplier<List<ProcessGroup>> faultTargets)
            throws IOException, InterruptedException {
        LoadBenchmark benchmark = new LoadBenchmark(workload, spec);
        VertxInternal vertx = (VertxInternal) VertxRuntime.createVertx(spec.eventLoopCount());
        try {
            benchmark.openLoops(vertx, store);
            benchmark.runLoad(faultTargets);
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
        return benchmark.createResult(benchmark.verifyEffects(store));
    }

    private void openLoops(VertxInternal vertx, EffectStore store) {
        List<ContextInternal> contexts = new ArrayList<>();
        for (int loop = 0; loop < spec.eventLoopCount(); loop++) {
            contexts.add(vertx.createEventLoopContext());
            loops.add(new LoadLoop(contexts.getLast().nettyEventLoop(), workload, spec, loop));
        }
        for (int client = 0; client < spec.inFlightCount(); client++) {
            int loop = client % spec.eventLoopCount();
            loops.get(loop).addClient(store.openClient(contexts.get(loop), loop));
        }
    }

    private void runLoad(Supplier<List<ProcessGroup>> faultTargets) throws InterruptedException {
        List<ProcessHandle> servers = ProcessHandle.current().descendants().toList();
        long startNs = System.nanoTime();
        CompletableFuture<Void> load = CompletableFuture.allOf(
                loops.stream().map(loop -> loop.startLoad(startNs)).toArray(CompletableFuture<?>[]::new));
        Thread.sleep(spec.warmup());
        CpuMeter clientMeter = new CpuMeter(List.of(ProcessHandle.current()));
        CpuMeter serverMeter = new CpuMeter(servers);
        spec.fault()
                .injectUntil(
                        faultTargets.get(),
                        startNs + spec.warmup().plus(spec.duration()).toNanos());
        clientCpuNs = clientMeter.measureCpuNs();
        serverCpuNs = serverMeter.measureCpuNs();
        try {
            load.get(ACK_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw new BenchmarkException("a request failed: " + e.getCause(), e);
        } catch (TimeoutException e) {
            throw new BenchmarkException(
                    "requests had no ack " + Durations.format(ACK_TIMEOUT) + " after the load ended", e);
        }
    }

    private int verifyEffects(EffectStore store) throws IOException {
        BitSet ackedIndexes = new BitSet();
        loops.forEach(loop -> ackedIndexes.or(loop.getAckedIndexes()));
        EffectChecker checker = new EffectChecker(workload);
        store.readEffects(checker);
        checker.checkStoredIndexes(ackedIndexes);
        return ackedIndexes.cardinality();
    }

    private LoadResult createResult(int verifiedEffects) {
        Histogram latenciesNs = new Histogram(LoadLoop.LATENCY_DIGITS);
        loops.forEach(loop -> latenciesNs.add(loop.getLatenciesNs()));
        double durationNs = (double) spec.duration().toNanos();
        long ackCount = loops.stream().mapToLong(LoadLoop::getMeasuredAckCount).sum();
        long maxAckGapNs =
                loops.stream().mapToLong(LoadLoop::getMaxAckGapNs).max().orElseThrow();
        return new LoadResult(
                Math.round(ackCount * 1e9 / durationNs),
                roundFigure(latenciesNs.getValueAtPercentile(50) / 1e6),
                roundFigure(latenciesNs.getValueAtPercentile(99) / 1e6),
                roundFigure(latenciesNs.getValueAtPercentile(99.9) / 1e6),
                roundFigure(latenciesNs.getMaxValue() / 1e6),
                roundFigure(maxAckGapNs / 1e6),
                roundFigure(clientCpuNs / durationNs),
                roundFigure(serverCpuNs / durationNs),
                verifiedEffects,
                workload.seed(),
                spec);
    }

    private static double roundFigure(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
