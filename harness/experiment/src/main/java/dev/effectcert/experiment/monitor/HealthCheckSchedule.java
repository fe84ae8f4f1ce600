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

    /** Returns a silence that a host reaches only if its response to a check is late. */
    synchronized Duration getOverdueSilence() {
        return getInterval().plusNanos(minIntervalNs / 2);
    }

    /** Returns the time until the next check of a host that has sent nothing for {@code silence}. */
    synchronized Duration computeDelay(Duration silence) {
        return isProvenAlive(silence) ? getInterval().minus(silence) : getInterval();
    }

    /** Any traffic replaces a check, unless the endpoint is so slow that the next response could then come too late. */
    private synchronized boolean isProvenAlive(Duration silence) {
        return minLatencyNs > 0 && minLatencyNs < minIntervalNs / 10 && silence.toNanos() < minIntervalNs;
    }

    /** Returns false if a check is unnecessary, or would only queue behind the pending ones. */
    synchronized boolean tryStartCheck(Duration silence) {
        if (isProvenAlive(silence)
                || pendingCount > 1 + minLatencyNs / getInterval().toNanos()) {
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
