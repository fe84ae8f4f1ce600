package dev.effectcert.experiment.race;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a lockstep round keeps its replies after the last one has arrived. An executor that does not wait for its
 * reply reports during that time, and is exposed. The time starts long, and shortens only while the engine's results
 * do wait. Thread-safe.
 */
final class SettleTime {
    static final Duration MINIMUM = Duration.ofMillis(1);

    private static final long MAX_NS = Duration.ofMillis(64).toNanos();

    private final long maxNs;
    private final AtomicLong currentNs;

    /** Keeps a few rounds together below {@code stallThreshold}, so that no lease expires because of them. */
    SettleTime(Duration stallThreshold) {
        maxNs = Math.clamp(stallThreshold.toNanos() / 4, MINIMUM.toNanos(), MAX_NS);
        currentNs = new AtomicLong(maxNs);
    }

    Duration getDuration() {
        return Duration.ofNanos(currentNs.get());
    }

    void recordRace(boolean resultsWaited) {
        currentNs.updateAndGet(timeNs -> Math.clamp(resultsWaited ? timeNs / 2 : timeNs * 4, MINIMUM.toNanos(), maxNs));
    }
}
