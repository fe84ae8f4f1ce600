package dev.effectcert.proxy;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Times the round trips of one tunnel. A lost packet delays only its own connection, which the probes of {@link
 * TunnelMonitor} do not share. A ping follows the tunnel's data, and its answer the data of the other direction.
 * Confined to the event loop of the tunnel's connection.
 */
final class TunnelPings {
    static final int CHECKS_PER_THRESHOLD = 4;

    private final long thresholdNs;
    private final LongSupplier clock;
    private final LongConsumer stallListener;
    private boolean isPending;
    private long sentNs;

    /** {@code stallListener} receives the start of a stall at each check while it lasts, and when it ends. */
    TunnelPings(Duration threshold, LongSupplier clock, LongConsumer stallListener) {
        thresholdNs = threshold.toNanos();
        this.clock = clock;
        this.stallListener = stallListener;
    }

    long getPeriodNs() {
        return thresholdNs / CHECKS_PER_THRESHOLD;
    }

    /**
     * Must be called once per period, and returns whether to send a ping.
     *
     * @param isPaused whether an end reads nothing, because of a fault or the engine's own back-pressure
     */
    boolean checkTunnel(boolean isPaused) {
        if (isPaused) {
            restartWait();
            return false;
        }
        if (isPending) {
            reportStall();
            return false;
        }
        isPending = true;
        restartWait();
        return true;
    }

    void restartWait() {
        sentNs = clock.getAsLong();
    }

    /** Called when the answer arrives, or no longer can. */
    void endWait() {
        reportStall();
        isPending = false;
    }

    private void reportStall() {
        if (isPending && clock.getAsLong() - sentNs > thresholdNs) {
            // The stall can have begun as soon as the previous ping had been answered.
            stallListener.accept(sentNs - getPeriodNs());
        }
    }
}
