package dev.effectcert.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Measures, for each deployment, the time in which at least one of its hosts waited for a service. */
final class WaitTimes {
    /** @param earlierNs the length of the deployment's periods before this one */
    private record Period(long startNs, long endNs, long earlierNs) {
        long getTotalNs() {
            return earlierNs + endNs - startNs;
        }
    }

    /** Disjoint, and in order. */
    private final Map<Integer, Deque<Period>> periodsByCell = new HashMap<>();

    private long originNs;
    private long maxTotalNs;

    /** Forgets all waiting before {@code timeNs}. */
    void restartAt(long timeNs) {
        periodsByCell.clear();
        originNs = timeNs;
        maxTotalNs = 0;
    }

    /** Waits must be added in the order of {@code endNs}. */
    void addWait(int cell, long durationNs, long endNs) {
        Deque<Period> periods = periodsByCell.computeIfAbsent(cell, _ -> new ArrayDeque<>());
        long startNs = Math.max(originNs, endNs - durationNs);
        while (!periods.isEmpty() && periods.getLast().endNs() >= startNs) {
            startNs = Math.min(startNs, periods.removeLast().startNs());
        }
        periods.add(new Period(
                startNs, endNs, periods.isEmpty() ? 0 : periods.getLast().getTotalNs()));
        maxTotalNs = Math.max(maxTotalNs, periods.getLast().getTotalNs());
    }

    /** Returns the time of the deployment that waited longest. */
    long getMaxTotalNs() {
        return maxTotalNs;
    }
}
