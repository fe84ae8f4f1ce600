package dev.effectcert.witness.rpc;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of stream offsets, as maximal disjoint ranges. Not thread-safe. */
public final class ByteRangeSet {
    private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

    public void add(ByteRange range) {
        Map.Entry<Long, Long> previous = endByStart.floorEntry(range.start());
        long start = previous != null && previous.getValue() >= range.start() ? previous.getKey() : range.start();
        long end = findGap(range.end());
        endByStart.subMap(start, false, end, false).clear();
        endByStart.put(start, end);
    }

    public void remove(ByteRange range) {
        long end = findGap(range.end());
        endByStart.subMap(range.start(), range.end()).clear();
        Map.Entry<Long, Long> previous = endByStart.lowerEntry(range.start());
        if (previous != null && previous.getValue() > range.start()) {
            endByStart.put(previous.getKey(), range.start());
        }
        if (end > range.end()) {
            endByStart.put(range.end(), end);
        }
    }

    /** Returns the first offset, from {@code offset} on, that is not in this set. */
    public long findGap(long offset) {
        Map.Entry<Long, Long> range = endByStart.floorEntry(offset);
        return range == null ? offset : Math.max(offset, range.getValue());
    }

    public boolean contains(ByteRange range) {
        return findGap(range.start()) >= range.end();
    }

    public List<ByteRange> toList() {
        return endByStart.entrySet().stream()
                .map(range -> new ByteRange(range.getKey(), range.getValue()))
                .toList();
    }
}
