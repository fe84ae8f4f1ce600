package dev.effectcert.experiment.cell;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Limits the working cells of all runs once a host has come near a stall for lack of a processor. The mean delay cannot predict
 * that: a silence is the slowdown at its peak times the engine's longest computation, such as a cold host's first workflow.
 * Only {@link #noteStarvation} is thread-safe.
 */
final class StarvationLimit {
    private static final double DECREASE_FACTOR = 0.75;
    private static final long GROWTH_DELAY_NS = Duration.ofSeconds(2).toNanos();

    /** The time in which the limit grows by one cell for each core. */
    private static final long GROWTH_PERIOD_NS = Duration.ofSeconds(20).toNanos();

    // The cause has passed if threads hardly wait, as after a load or a burst of stolen time.
    private static final long UNCONTENDED_GROWTH_PERIOD_NS =
            Duration.ofSeconds(2).toNanos();
    private static final double MAX_UNCONTENDED_SLOWDOWN = 1.5;

    private final int coreCount;
    private final LongSupplier clock;
    private final AtomicBoolean hasNewStarvation = new AtomicBoolean();
    private double limit = Double.POSITIVE_INFINITY;
    private long growthStartNs;

    StarvationLimit(int coreCount, LongSupplier clock) {
        this.coreCount = coreCount;
        this.clock = clock;
        growthStartNs = clock.getAsLong();
    }

    void noteStarvation() {
        hasNewStarvation.set(true);
    }

    /** Returns at least 1, so that every run progresses. While hosts starve it stays below {@code busyCount}, so no job starts. */
    long updateLimit(int busyCount, double slowdown) {
        long nowNs = clock.getAsLong();
        boolean isContended = slowdown >= MAX_UNCONTENDED_SLOWDOWN;
        // An engine can starve its own threads, as by pinning them. Fewer cells would not help it, and would slow every
        // other run.
        if (hasNewStarvation.getAndSet(false) && isContended) {
            limit = Math.max(1, Math.min(limit, DECREASE_FACTOR * busyCount));
            growthStartNs = nowNs + GROWTH_DELAY_NS;
        } else if (nowNs - growthStartNs > 0) {
            long periodNs = isContended ? GROWTH_PERIOD_NS : UNCONTENDED_GROWTH_PERIOD_NS;
            limit += (double) coreCount * (nowNs - growthStartNs) / periodNs;
            growthStartNs = nowNs;
        }
        return (long) limit;
    }
}
