package dev.effectcert.gateway;

import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.evidence.event.HostEvent.ServiceDelayed;
import java.util.HashSet;
import java.util.Set;

/** Tells a service that hangs from a long poll, by what the run has shown of each request shape. Guarded by the lock of {@link Sequencer}. */
final class ServiceHangDetector {
    private final long minWaitNs;
    private final Set<String> promptShapes = new HashSet<>();
    private final Set<String> waitingShapes = new HashSet<>();

    ServiceHangDetector(long minWaitNs) {
        this.minWaitNs = minWaitNs;
    }

    void addProfile(RequestsProfiled profile) {
        promptShapes.addAll(profile.promptShapes());
        waitingShapes.addAll(profile.waitingShapes());
    }

    /** Takes a wait from before the quiet phase. A long poll is prompt while there is work, but waits on an idle host. */
    void addEarlierWait(ServiceDelayed delay, long faultFreeNs) {
        if (Math.min(delay.longestWaitNs(), faultFreeNs) > minWaitNs) {
            waitingShapes.add(delay.request());
        }
    }

    boolean isHang(ServiceDelayed delay) {
        return delay.longestWaitNs() > minWaitNs
                && promptShapes.contains(delay.request())
                && !waitingShapes.contains(delay.request());
    }
}
