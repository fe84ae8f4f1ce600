package dev.effectcert.gateway;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures the time that periods cover, which may overlap. Not thread-safe. */
final class PeriodUnion {
    /** @param earlierNs the length of the periods before this one */
    private record Period(long startNs, long endNs, long earlierNs) {}

    /** Disjoint, and in order. */
    private final Deque<Period> periods = new ArrayDeque<>();

    /** Periods must be added in the order of {@code endNs}. */
    void addPeriod(long startNs, long endNs) {
        long mergedStartNs = startNs;
        while (!periods.isEmpty() && periods.getLast().endNs() >= mergedStartNs) {
            mergedStartNs = Math.min(mergedStartNs, periods.removeLast().startNs());
        }
        periods.add(new Period(mergedStartNs, endNs, getTotalNs()));
    }

    void clear() {
        periods.clear();
    }

    long getTotalNs() {
        return measureUntil(Long.MAX_VALUE);
    }

    /** Returns the covered time before {@code timeNs}. */
    long measureUntil(long timeNs) {
        for (Period period : periods.reversed()) {
            if (period.startNs() < timeNs) {
                return period.earlierNs() + Math.min(period.endNs(), timeNs) - period.startNs();
            }
        }
        return 0;
    }
}
