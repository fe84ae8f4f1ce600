package dev.effectcert.bench;

/**
 * The figures of the measured period.
 *
 * @param maxAckGapMs the longest time for which any one loop received no ack
 * @param clientCores the processors used by this process: the load generator, and the gateway or client library
 * @param serverCores the processors used by the child processes that were alive at the end
 * @param verifiedEffects the acknowledged effects, warm-up included, each of which was found stored exactly once
 */
public record LoadResult(
        long effectsPerSecond,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        double maxAckGapMs,
        double clientCores,
        double serverCores,
        int verifiedEffects,
        long seed,
        LoadSpec load) {}
