package dev.effectcert.experiment.cell;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the working cells after a stall of the lab, as TCP limits its window after a loss. A stall discards every attempt in
 * progress, and their repetitions must not meet the same conditions. Not thread-safe.
 */
final class StallBackoff {
    private static final double DECREASE_FACTOR = 0.75;

    /** Every cell reports the same stall, and a lower limit takes effect only as jobs end. */
    private static final long MIN_DECREASE_INTERVAL_NS = Duration.ofSeconds(3).toNanos();

    /** The time in which the limit grows by one cell for each core. */
    private static final long INCREASE_PERIOD_NS = Duration.ofSeconds(10).toNanos();

    private final int coreCount;
    private final LongSupplier clock;
    private double decreasedLimit = Double.POSITIVE_INFINITY;
    private long lastDecreaseNs;

    StallBackoff(int coreCount, LongSupplier clock) {
        this.coreCount = coreCount;
        this.clock = clock;
        lastDecreaseNs = clock.getAsLong() - MIN_DECREASE_INTERVAL_NS;
    }

    /** A stall while no cell works says nothing about how many can. */
    void noteStall(int busyCount) {
        long nowNs = clock.getAsLong();
        if (busyCount > 0 && nowNs - lastDecreaseNs >= MIN_DECREASE_INTERVAL_NS) {
            decreasedLimit = DECREASE_FACTOR * Math.min(busyCount, computeLimit());
            lastDecreaseNs = nowNs;
        }
    }

    /** The limit stays until the decrease has had its effect, and then grows. */
    long computeLimit() {
        long growthNs = Math.max(0, clock.getAsLong() - lastDecreaseNs - MIN_DECREASE_INTERVAL_NS);
        return (long) (decreasedLimit + (double) coreCount * growthNs / INCREASE_PERIOD_NS);
    }
}
