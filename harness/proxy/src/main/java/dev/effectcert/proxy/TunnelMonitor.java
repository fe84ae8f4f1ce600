package dev.effectcert.proxy;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Records the periods in which the tunnels to one other agent may have forwarded nothing. The probes end at that agent,
 * so a slow or crashed service and a planned partition are not stalls. Confined to one event loop.
 */
final class TunnelMonitor {
    static final int CHECKS_PER_THRESHOLD = 10;

    private final long thresholdNs;
    private final Supplier<Future<?>> probeSender;
    private final Consumer<Event> recorder;
    private Future<?> probe = Future.succeededFuture();
    private long probeSentNs;
    private long lastReachableNs;
    private boolean isStalled;
    private long stallStartNs;
    private long stallEndNs;
    private long lastRecordNs;

    TunnelMonitor(Duration threshold, Supplier<Future<?>> probeSender, Consumer<Event> recorder, long nowNs) {
        thresholdNs = threshold.toNanos();
        this.probeSender = probeSender;
        this.recorder = recorder;
        probeSentNs = nowNs;
        lastReachableNs = nowNs;
        stallEndNs = nowNs;
    }

    void checkAgent(long nowNs) {
        long unreachableNs = nowNs - lastReachableNs;
        if (unreachableNs > thresholdNs) {
            if (!isStalled) {
                isStalled = true;
                stallStartNs = lastReachableNs;
                lastRecordNs = lastReachableNs;
            }
            // TCP doubles its retransmission timeout, so a tunnel can resume as long after an outage as that lasted.
            stallEndNs = Math.max(stallEndNs, nowNs + unreachableNs);
        }
        if (isStalled) {
            isStalled = nowNs < stallEndNs;
            // A stall is also recorded while it lasts, because the run may be sealed before it ends.
            if (!isStalled || nowNs - lastRecordNs >= thresholdNs) {
                recorder.accept(new AgentStalled(nowNs - stallStartNs));
                lastRecordNs = nowNs;
            }
        }
        if (probe.isComplete()) {
            if (probe.succeeded()) {
                lastReachableNs = probeSentNs;
            }
            probeSentNs = nowNs;
            probe = probeSender.get();
        }
    }
}
