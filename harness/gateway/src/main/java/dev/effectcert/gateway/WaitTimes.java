package dev.effectcert.gateway;

import java.util.HashMap;
import java.util.Map;

/** Measures, for each deployment, the time in which at least one of its hosts waited for a service. */
final class WaitTimes {
    private final Map<Integer, PeriodUnion> periodsByCell = new HashMap<>();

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
        PeriodUnion periods = periodsByCell.computeIfAbsent(cell, _ -> new PeriodUnion());
        periods.addPeriod(Math.max(originNs, endNs - durationNs), endNs);
        maxTotalNs = Math.max(maxTotalNs, periods.getTotalNs());
    }

    /** Returns the time of the deployment that waited longest. */
    long getMaxTotalNs() {
        return maxTotalNs;
    }
}
