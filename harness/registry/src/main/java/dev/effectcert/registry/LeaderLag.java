package dev.effectcert.registry;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds that a leader's disk delays entries that both followers have stored. Ratis commits no entry before the leader's
 * own fsync, so one slow disk would otherwise set the latency of every command. Covers one term. Thread-safe.
 */
final class LeaderLag {
    static final Duration MAX_LAG = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(LeaderLag.class);

    private final long[] appendLatenciesNs = new long[RegistryMember.MEMBER_COUNT];
    private long awaitedIndex = -1;
    private long awaitedSinceNs;
    private boolean isExceeded;

    synchronized void recordAppend(int followerIndex, long latencyNs) {
        appendLatenciesNs[followerIndex] = latencyNs;
    }

    /** Once true, it stays so. {@code matchIndex} is the last index that both followers have stored. */
    synchronized boolean checkExceeded(long flushIndex, long matchIndex, long nowNs) {
        if (flushIndex >= awaitedIndex) {
            awaitedIndex = matchIndex > flushIndex ? flushIndex + 1 : -1;
            awaitedSinceNs = nowNs;
        }
        long limitNs = MAX_LAG.toNanos();
        for (long latencyNs : appendLatenciesNs) {
            // Another leader would gain nothing if its own disk or its follower's is as slow.
            limitNs = Math.max(limitNs, 2 * latencyNs);
        }
        if (!isExceeded && nowNs - awaitedSinceNs > limitNs) {
            isExceeded = true;
            LOG.warn(
                    "The registry's leader resigns, because its disk has not stored entry {} within {} ms of both followers",
                    awaitedIndex,
                    Duration.ofNanos(limitNs).toMillis());
        }
        return isExceeded;
    }
}
