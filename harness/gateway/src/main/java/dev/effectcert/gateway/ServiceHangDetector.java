package dev.effectcert.gateway;

import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import dev.effectcert.evidence.event.Sender;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells a service that hangs from a long poll, by what the run has shown of each request shape. Guarded by the lock of {@link Sequencer}. */
final class ServiceHangDetector {
    private final long minWaitNs;
    private final Set<String> promptShapes = new HashSet<>();
    private final Set<String> waitingShapes = new HashSet<>();
    /** The shapes that have waited like a long poll, each with the time of its latest wait. */
    private final Map<String, Long> lastWaitsNs = new HashMap<>();

    private final Map<HostRequest, Long> firstHangStartsNs = new HashMap<>();
    private long lastHangNs;

    private record HostRequest(Sender sender, String shape) {}

    ServiceHangDetector(long minWaitNs) {
        this.minWaitNs = minWaitNs;
    }

    void addProfile(RequestsProfiled profile) {
        promptShapes.addAll(profile.promptShapes());
        waitingShapes.addAll(profile.waitingShapes());
    }

    /** Takes a wait from before the quiet phase. A long poll is prompt while there is work, but waits on an idle host. */
    void addEarlierWait(ServiceDelayed delay, long faultFreeNs, long timeNs) {
        lastWaitsNs.replace(delay.request(), timeNs);
        if (Math.min(delay.longestWaitNs(), faultFreeNs) > minWaitNs) {
            lastWaitsNs.put(delay.request(), timeNs);
        }
    }

    /** A shape that does not wait while the hosts are idle is no long poll, so its earlier wait was a stall. */
    void addIdlePeriod(long startNs, long endNs) {
        lastWaitsNs.values().removeIf(waitNs -> endNs - Math.max(startNs, waitNs) > 2 * minWaitNs);
        if (endNs - Math.max(startNs, lastHangNs) > 2 * minWaitNs) {
            firstHangStartsNs.clear();
        }
    }

    /** Takes a wait in the quiet phase, and returns whether it is a hang. One that ends and begins again is a long poll. */
    boolean classifyWait(ServiceDelayed delay, long timeNs) {
        String shape = delay.request();
        lastWaitsNs.replace(shape, timeNs);
        if (delay.longestWaitNs() <= minWaitNs || !promptShapes.contains(shape) || waitingShapes.contains(shape)) {
            return false;
        }
        long startNs = timeNs - delay.longestWaitNs();
        if (startNs - firstHangStartsNs.computeIfAbsent(new HostRequest(delay.sender(), shape), _ -> startNs)
                > minWaitNs) {
            lastWaitsNs.put(shape, timeNs);
        }
        boolean isHang = !lastWaitsNs.containsKey(shape);
        if (isHang) {
            lastHangNs = timeNs;
        }
        return isHang;
    }
}
