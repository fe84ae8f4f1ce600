package dev.effectcert.experiment.monitor;

import java.time.Duration;

/**
 * Decides when to check a host's health. Checks overlap as far as the endpoint's own latency requires, so that responses
 * keep arriving within the stall threshold however slow it is. Thread-safe.
 */
final class HealthCheckSchedule {
    private static final int CHECKS_PER_STALL_THRESHOLD = 3;

    private final long minIntervalNs;

    // 0 until a check has succeeded.
    private long minLatencyNs;
    private int pendingCount;

    HealthCheckSchedule(Duration stallThreshold) {
        minIntervalNs = stallThreshold.toNanos() / CHECKS_PER_STALL_THRESHOLD;
    }

    /** A slow endpoint is checked less often, because it may serve one request at a time. */
    synchronized Duration getInterval() {
        return Duration.ofNanos(2 * minLatencyNs > minIntervalNs ? 2 * minIntervalNs : minIntervalNs);
    }

    /** Returns false if another check would only queue behind the pending ones. */
    synchronized boolean tryStartCheck() {
        if (pendingCount > 1 + minLatencyNs / getInterval().toNanos()) {
            return false;
        }
        pendingCount++;
        return true;
    }

    synchronized void noteLatency(long latencyNs) {
        minLatencyNs = minLatencyNs == 0 ? latencyNs : Math.min(minLatencyNs, latencyNs);
    }

    synchronized void endCheck() {
        pendingCount--;
    }
}
