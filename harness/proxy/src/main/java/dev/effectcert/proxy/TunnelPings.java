package dev.effectcert.proxy;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Times the round trips of one {@link Trunk}. A lost packet delays only its own connection, which the probes of {@link
 * TunnelMonitor} do not share. A ping follows the data of all tunnels, and its answer the data of the other direction.
 * Confined to the trunk's event loop.
 */
final class TunnelPings {
    static final int CHECKS_PER_THRESHOLD = 4;

    private final long thresholdNs;
    private final LongSupplier clock;
    private final LongConsumer stallListener;
    private boolean isPending;
    private long sentNs;
    private long minRoundTripNs;

    /** {@code stallListener} receives the start of a stall at each check while it lasts, and when it ends. */
    TunnelPings(Duration threshold, LongSupplier clock, LongConsumer stallListener) {
        thresholdNs = threshold.toNanos();
        this.clock = clock;
        this.stallListener = stallListener;
    }

    long getPeriodNs() {
        return thresholdNs / CHECKS_PER_THRESHOLD;
    }

    /** Must be called once per period, and returns whether to send a ping. */
    boolean checkTrunk() {
        if (isPending) {
            reportStall();
            return false;
        }
        isPending = true;
        sentNs = clock.getAsLong();
        return true;
    }

    /** Called when the answer arrives, or no longer can. */
    void endWait() {
        reportStall();
        if (isPending) {
            long roundTripNs = clock.getAsLong() - sentNs;
            minRoundTripNs = minRoundTripNs == 0 ? roundTripNs : Math.min(minRoundTripNs, roundTripNs);
        }
        isPending = false;
    }

    /** Returns 0 before the first answer. */
    long getMinRoundTripNs() {
        return minRoundTripNs;
    }

    private void reportStall() {
        if (isPending && clock.getAsLong() - sentNs > thresholdNs) {
            // The stall can have begun as soon as the previous ping had been answered.
            stallListener.accept(sentNs - getPeriodNs());
        }
    }
}
