package dev.effectcert.gateway;

import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.transport.TrafficLimits;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reports the first time that an engine's traffic exceeds its {@link TrafficLimits}. It refuses and delays nothing: a
 * refusal would lose an attempt, and a delay could cause a repeat. Thread-safe.
 */
final class TrafficLimiter {
    private static final int BURST_SECONDS = 5;
    /** With this allowance, no engine exceeds the rate merely by running the plan fast. */
    private static final int BURST_REQUESTS_PER_STEP = 4;

    private final TrafficLimits limits;
    private final LongSupplier clockNs;
    private final Consumer<LimitExceeded> listener;
    private final long burstSize;
    private final long requestIntervalNs;
    /** The time at which the token bucket will be full again. */
    private final AtomicLong refillTimeNs;

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicBoolean hasReported = new AtomicBoolean();

    TrafficLimiter(TrafficLimits limits, int stepCount, LongSupplier clockNs, Consumer<LimitExceeded> listener) {
        this.limits = limits;
        this.clockNs = clockNs;
        this.listener = listener;
        burstSize = (long) BURST_SECONDS * limits.requestsPerSecond() + (long) BURST_REQUESTS_PER_STEP * stepCount;
        requestIntervalNs = TimeUnit.SECONDS.toNanos(1) / limits.requestsPerSecond();
        refillTimeNs = new AtomicLong(clockNs.getAsLong());
    }

    void countRequest() {
        if (requestIntervalNs == 0) {
            return;
        }
        long nowNs = clockNs.getAsLong();
        long refillDelayNs = refillTimeNs.updateAndGet(timeNs -> Math.max(timeNs, nowNs) + requestIntervalNs) - nowNs;
        if (refillDelayNs > burstSize * requestIntervalNs) {
            reportOnce(
                    "requestsPerSecond",
                    "the hosts sent more than %d requests a second, beyond a burst of %d"
                            .formatted(limits.requestsPerSecond(), burstSize));
        }
    }

    void addConnection() {
        if (connectionCount.incrementAndGet() > limits.connections()) {
            reportOnce("connections", "the hosts had more than " + limits.connections() + " gateway connections");
        }
    }

    void removeConnection() {
        connectionCount.decrementAndGet();
    }

    private void reportOnce(String limit, String usage) {
        if (hasReported.compareAndSet(false, true)) {
            listener.accept(new LimitExceeded(limit, usage));
        }
    }
}
