package dev.effectcert.cli.bench;

import dev.effectcert.bench.LoadSpec;
import dev.effectcert.bench.ReplicaFault;
import dev.effectcert.bench.Workload;
import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that determine the load on a witness. */
public final class LoadOptions {
    private static final int MAX_EVENT_LOOPS = 64;
    private static final int MAX_IN_FLIGHT = 16_384;
    // Beyond this depth the gateway stops reading a connection.
    private static final int MAX_PIPELINE_DEPTH = 256;
    private static final int DEFAULT_LANES = 2;
    // A third of what a loop can serve. Mostly idle loops raise the p99, because each request then wakes a thread.
    private static final int RATE_PER_LOOP = 15_000;
    private static final int MAX_RATE = 2_000_000;
    // Effects are numbered with an int.
    private static final int MAX_SECONDS = 300;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Offer N effects/s in an open loop. Default: a closed loop, as fast as acks return.")
    @Nullable
    Integer offeredRate;

    @Option(names = "--in-flight", paramLabel = "N", description = "The most requests in flight. Default: 2048.")
    int inFlightCount = 2048;

    @Option(
            names = "--pipeline-depth",
            paramLabel = "N",
            description = "The most requests in flight on one HTTP/1.1 connection. Default: 1, no pipelining.")
    int pipelineDepth = 1;

    @Option(
            names = "--event-loops",
            paramLabel = "N",
            description =
                    "Event loops that serve HTTP, and event loops of the load generator. Default: 3 for every 4 cores, or fewer if --rate needs fewer.")
    @Nullable
    Integer requestedLoopCount;

    @Option(names = "--lanes", paramLabel = "N", description = "Writers of the gateway. Default: 2.")
    @Nullable
    Integer requestedLaneCount;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "The load before the measured period. Default: 10.")
    int warmupSeconds = 10;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured period. Default: 10.")
    int durationSeconds = 10;

    @Option(
            names = "--fault",
            paramLabel = "FAULT",
            description = "What happens to shard 0 for the whole measured period: ${COMPLETION-CANDIDATES}.")
    ReplicaFault fault = ReplicaFault.NONE;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the effects. Default: random.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    public LoadSpec createSpec() {
        FieldChecks checks = new FieldChecks("bench");
        int eventLoopCount = Objects.requireNonNullElseGet(requestedLoopCount, this::chooseLoopCount);
        int laneCount = Objects.requireNonNullElse(requestedLaneCount, Math.min(DEFAULT_LANES, eventLoopCount));
        checks.requireRange("--event-loops", eventLoopCount, 1, MAX_EVENT_LOOPS);
        checks.requireRange("--lanes", laneCount, 1, eventLoopCount);
        checks.requireRange("--in-flight", inFlightCount, eventLoopCount, MAX_IN_FLIGHT);
        checks.requireRange("--pipeline-depth", pipelineDepth, 1, MAX_PIPELINE_DEPTH);
        checks.requireRange("--warmup", warmupSeconds, 0, MAX_SECONDS);
        checks.requireRange("--duration", durationSeconds, 1, MAX_SECONDS);
        if (offeredRate != null) {
            checks.requireRange("--rate", offeredRate, 1, MAX_RATE);
        }
        return new LoadSpec(
                laneCount,
                eventLoopCount,
                inFlightCount,
                pipelineDepth,
                offeredRate,
                Duration.ofSeconds(warmupSeconds),
                Duration.ofSeconds(durationSeconds),
                fault);
    }

    private int chooseLoopCount() {
        int maxCount = Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, MAX_EVENT_LOOPS);
        int count = offeredRate == null ? maxCount : Math.clamp(Math.ceilDiv(offeredRate, RATE_PER_LOOP), 1, maxCount);
        return Math.max(count, Objects.requireNonNullElse(requestedLaneCount, 1));
    }

    /** Returns effects for the steps and payloads of a full run of the reference engine. */
    public Workload createWorkload() throws IOException {
        Manifest manifest = Manifests.load(EngineLocator.locateManifest(EngineLocator.REFERENCE));
        return new Workload(seed, Plan.create(seed, Profiles.load(Profiles.CERTIFICATION), manifest));
    }
}
