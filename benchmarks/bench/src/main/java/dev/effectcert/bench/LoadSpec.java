package dev.effectcert.bench;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The load of one benchmark.
 *
 * @param laneCount the number of writers in the gateway
 * @param eventLoopCount the number of event loops that send, and of those in the gateway that receive
 * @param inFlightCount the most requests in flight
 * @param pipelineDepth the most requests in flight on one HTTP connection
 * @param offeredRate the mean effects per second of an open loop with Poisson arrivals; null for a closed loop
 * @param fault lasts from the end of {@code warmup} to the end of {@code duration}
 */
public record LoadSpec(
        int laneCount,
        int eventLoopCount,
        int inFlightCount,
        int pipelineDepth,
        @Nullable Integer offeredRate,
        Duration warmup,
        Duration duration,
        ReplicaFault fault) {}
