package dev.effectcert.verdict.timeline;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A closed interval on one clock, or the bounds of an instant or a duration. */
public record TimeRange(long minNs, long maxNs) {
    /** Later than any record, and small enough that sums do not overflow. */
    public static final long INFINITY_NS = Long.MAX_VALUE / 8;

    public static final TimeRange UNBOUNDED = new TimeRange(-INFINITY_NS, INFINITY_NS);

    private static final Comparator<TimeRange> START_ORDER = (first, second) -> Long.compare(first.minNs, second.minNs);

    /** Returns the union of {@code ranges} as disjoint ranges, in order. Ranges that only touch stay separate. */
    public static List<TimeRange> mergeRanges(List<TimeRange> ranges) {
        List<TimeRange> merged = new ArrayList<>();
        List<TimeRange> sorted = new ArrayList<>(ranges);
        sorted.sort(START_ORDER);
        for (TimeRange range : sorted) {
            TimeRange first = merged.isEmpty() || merged.getLast().maxNs <= range.minNs ? range : merged.removeLast();
            merged.add(new TimeRange(first.minNs, Math.max(first.maxNs, range.maxNs)));
        }
        return merged;
    }

    public long getLengthNs() {
        return maxNs - minNs;
    }

    public boolean overlapsRange(TimeRange other) {
        return minNs <= other.maxNs && other.minNs <= maxNs;
    }

    public boolean containsTime(long timeNs) {
        return minNs <= timeNs && timeNs <= maxNs;
    }

    /** Returns how much of this range the disjoint {@code ranges} cover. */
    public long measureOverlapNs(List<TimeRange> ranges) {
        long overlapNs = 0;
        for (TimeRange range : ranges) {
            overlapNs += Math.max(0, intersectRange(range).getLengthNs());
        }
        return overlapNs;
    }

    public TimeRange addMargin(long marginNs) {
        return new TimeRange(minNs - marginNs, maxNs + marginNs);
    }

    /** Returns the parts of this range that none of {@code ranges} covers, in order. */
    public List<TimeRange> subtractRanges(List<TimeRange> ranges) {
        List<TimeRange> overlapping = new ArrayList<>(ranges);
        overlapping.removeIf(range -> !overlapsRange(range));
        overlapping.sort(START_ORDER);
        List<TimeRange> gaps = new ArrayList<>();
        long startNs = minNs;
        for (TimeRange range : overlapping) {
            gaps.add(new TimeRange(startNs, range.minNs));
            startNs = Math.max(startNs, range.maxNs);
        }
        gaps.add(new TimeRange(startNs, maxNs));
        gaps.removeIf(gap -> gap.getLengthNs() <= 0);
        return gaps;
    }

    public boolean isBounded() {
        return getLengthNs() < INFINITY_NS;
    }

    public TimeRange addOffset(long offsetNs) {
        return new TimeRange(minNs + offsetNs, maxNs + offsetNs);
    }

    /** Returns the smallest range that contains this one and {@code other}. */
    public TimeRange spanRange(TimeRange other) {
        return new TimeRange(Math.min(minNs, other.minNs), Math.max(maxNs, other.maxNs));
    }

    public TimeRange intersectRange(TimeRange other) {
        return new TimeRange(Math.max(minNs, other.minNs), Math.min(maxNs, other.maxNs));
    }
}
