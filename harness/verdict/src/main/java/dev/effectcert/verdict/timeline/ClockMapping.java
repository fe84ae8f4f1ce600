package dev.effectcert.verdict.timeline;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Bounds the reading of a target clock at any reading of a source clock. */
final class ClockMapping {
    /** NTP slews a monotonic clock by at most 500 ppm, so two clocks diverge by at most 1 part in this many. */
    private static final long DRIFT_DIVISOR = 1000;

    private final TreeMap<Long, TimeRange> samples;

    /** Tightens each of {@code measurements} with all the others, so that a lookup needs only its two neighbors. */
    ClockMapping(Map<Long, TimeRange> measurements) {
        samples = new TreeMap<>(measurements);
        propagateBounds(samples);
        propagateBounds(samples.descendingMap());
    }

    TimeRange convertRange(TimeRange source) {
        if (!source.isBounded()) {
            return TimeRange.UNBOUNDED;
        }
        TimeRange earliest = convertTime(source.minNs());
        TimeRange latest = convertTime(source.maxNs());
        // Samples contradict each other if a clock stood still, as on a suspended machine.
        boolean isConsistent = earliest.getLengthNs() >= 0 && latest.getLengthNs() >= 0;
        return isConsistent ? new TimeRange(earliest.minNs(), latest.maxNs()) : TimeRange.UNBOUNDED;
    }

    private TimeRange convertTime(long sourceNs) {
        return extrapolateSample(samples.floorEntry(sourceNs), sourceNs)
                .intersectRange(extrapolateSample(samples.ceilingEntry(sourceNs), sourceNs));
    }

    static long computeDriftNs(long elapsedNs) {
        return Math.ceilDiv(Math.abs(elapsedNs), DRIFT_DIVISOR);
    }

    private static void propagateBounds(Map<Long, TimeRange> orderedSamples) {
        Map.Entry<Long, TimeRange> previous = null;
        for (Map.Entry<Long, TimeRange> sample : orderedSamples.entrySet()) {
            sample.setValue(sample.getValue().intersectRange(extrapolateSample(previous, sample.getKey())));
            previous = sample;
        }
    }

    private static TimeRange extrapolateSample(Map.@Nullable Entry<Long, TimeRange> sample, long sourceNs) {
        if (sample == null) {
            return TimeRange.UNBOUNDED;
        }
        long elapsedNs = sourceNs - sample.getKey();
        return sample.getValue().addOffset(elapsedNs).addMargin(computeDriftNs(elapsedNs));
    }
}
