package dev.effectcert.reference.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Lease deadlines on the store's monotonic clock, owned by the commit thread. They are not durable: a restarted store
 * grants each a full term. Leases only decide when a takeover is allowed; safety rests on epochs.
 */
final class LeaseTable {
    private static final long SCAN_INTERVAL_NS = Duration.ofMillis(100).toNanos();

    private final long durationNs;
    private final LongSupplier clockNs;
    private final Map<String, Long> deadlinesNs = new HashMap<>();
    private final Queue<String> expiredIds = new ArrayDeque<>();
    private long lastScanNs;

    LeaseTable(Duration duration, LongSupplier clockNs) {
        durationNs = duration.toNanos();
        this.clockNs = clockNs;
        lastScanNs = clockNs.getAsLong();
    }

    void renewLease(String workflowId) {
        deadlinesNs.put(workflowId, clockNs.getAsLong() + durationNs);
    }

    void expireAfter(String workflowId, Duration delay) {
        deadlinesNs.put(workflowId, clockNs.getAsLong() + delay.toNanos());
    }

    void removeLease(String workflowId) {
        deadlinesNs.remove(workflowId);
    }

    boolean isExpired(String workflowId) {
        Long deadlineNs = deadlinesNs.get(workflowId);
        return deadlineNs != null && clockNs.getAsLong() - deadlineNs >= 0;
    }

    /** Returns each expired id to one caller per scan, so that the hosts do not all contend for it. */
    List<String> pollExpired(int limit) {
        if (expiredIds.isEmpty() && clockNs.getAsLong() - lastScanNs >= SCAN_INTERVAL_NS) {
            lastScanNs = clockNs.getAsLong();
            deadlinesNs.keySet().stream().filter(this::isExpired).forEach(expiredIds::add);
        }
        List<String> workflowIds = new ArrayList<>();
        while (workflowIds.size() < limit && !expiredIds.isEmpty()) {
            String workflowId = expiredIds.remove();
            if (isExpired(workflowId)) {
                workflowIds.add(workflowId);
            }
        }
        return workflowIds;
    }
}
