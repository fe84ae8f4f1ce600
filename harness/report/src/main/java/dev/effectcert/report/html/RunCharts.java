package dev.effectcert.report.html;

import dev.effectcert.evidence.event.Phase;
import dev.effectcert.report.html.RunTimeline.Bucket;
import dev.effectcert.report.html.RunTimeline.Period;
import dev.effectcert.report.text.Formats;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The layout of the rate and latency plots. They share a time axis, on which the final silence is compressed. */
public final class RunCharts {
    public static final int LEFT = 90;
    public static final int RIGHT = 1060;
    public static final int TOP = 26;
    public static final int BOTTOM = 176;
    private static final double MAX_SILENCE_FRACTION = 0.15;
    private static final int MIN_LATENCY_EXPONENT = 5;
    private static final int MILLISECOND_EXPONENT = 6;
    private static final int TIME_LABEL_WIDTH = 50;

    public record Tick(int position, String label) {}

    public record Span(int x, int width, String label) {}

    /** {@code path} is SVG path data, and {@code name} is also a CSS class. */
    public record Series(String name, String path) {}

    public record Chart(String title, List<Tick> ticks, List<Series> series) {}

    private final RunTimeline timeline;
    private final SortedMap<Integer, Bucket> buckets;
    private final double endSeconds;
    private final double silenceStartSeconds;

    RunCharts(RunTimeline timeline, Duration quietWindow) {
        this.timeline = timeline;
        buckets = timeline.computeBuckets();
        endSeconds = timeline.getEndSeconds();
        // A run that was sealed early has no window to compress.
        double windowStart = endSeconds - quietWindow.toMillis() / 1000.0;
        boolean hasWindow = timeline.listPhases().stream()
                .anyMatch(phase ->
                        phase.name().equals(Formats.formatConstant(Phase.QUIET)) && phase.startSeconds() < windowStart);
        silenceStartSeconds = hasWindow ? windowStart : endSeconds;
    }

    public List<Chart> listCharts() {
        return List.of(createRateChart(), createLatencyChart());
    }

    public List<Span> listPhases() {
        return timeline.listPhases().stream().map(this::createSpan).toList();
    }

    /** Maps each kind of fault to its periods. */
    public SortedMap<String, List<Span>> groupFaults() {
        return timeline.listFaults().stream()
                .map(this::createSpan)
                .collect(Collectors.groupingBy(Span::label, TreeMap::new, Collectors.toList()));
    }

    public Span getQuietWindow() {
        return createSpan(new Period("quiet window", silenceStartSeconds, endSeconds));
    }

    public List<Tick> listTimeTicks() {
        long step = chooseStep(silenceStartSeconds / 10);
        List<Tick> ticks = new ArrayList<>();
        for (long second = 0;
                second <= silenceStartSeconds && getX((double) second) < RIGHT - TIME_LABEL_WIDTH;
                second += step) {
            ticks.add(new Tick(getX((double) second), second + " s"));
        }
        ticks.add(new Tick(RIGHT, Math.round(endSeconds) + " s"));
        return ticks;
    }

    private Chart createRateChart() {
        double maxRate = Math.max(1, findMaximum(Bucket::attemptsPerSecond));
        long step = chooseStep(maxRate / 5);
        long stepCount = (long) Math.ceil(maxRate / step);
        List<Tick> ticks = LongStream.rangeClosed(0, stepCount)
                .mapToObj(index -> new Tick(getY((double) index / stepCount), Formats.formatCount(index * step)))
                .toList();
        StringBuilder path = new StringBuilder("M" + LEFT + " " + BOTTOM);
        buckets.forEach((second, bucket) -> path.append('V')
                .append(getY(bucket.attemptsPerSecond() / step / stepCount))
                .append('H')
                .append(getX(second + 1)));
        return new Chart("Effect attempts per second", ticks, List.of(new Series("attempts", path + "V" + BOTTOM)));
    }

    private Chart createLatencyChart() {
        int decadeCount = (int) Math.max(1, Math.ceil(Math.log10(findMaximum(Bucket::maxNs))) - MIN_LATENCY_EXPONENT);
        List<Tick> ticks = IntStream.rangeClosed(0, decadeCount)
                .mapToObj(decade -> new Tick(
                        getY((double) decade / decadeCount),
                        BigDecimal.ONE
                                        .scaleByPowerOfTen(decade + MIN_LATENCY_EXPONENT - MILLISECOND_EXPONENT)
                                        .toPlainString()
                                + " ms"))
                .toList();
        return new Chart(
                "Ack latency, without the holds of injected faults",
                ticks,
                List.of(
                        createLatencySeries("max", Bucket::maxNs, decadeCount),
                        createLatencySeries("p99", Bucket::p99Ns, decadeCount),
                        createLatencySeries("median", Bucket::medianNs, decadeCount)));
    }

    /** Draws steps, with a gap for each second without attempts. */
    private Series createLatencySeries(String name, ToDoubleFunction<Bucket> latencyNs, int decadeCount) {
        StringBuilder path = new StringBuilder();
        buckets.forEach((second, bucket) -> {
            if (hasAttempts(second)) {
                int y = getY((Math.log10(latencyNs.applyAsDouble(bucket)) - MIN_LATENCY_EXPONENT) / decadeCount);
                path.append(hasAttempts(second - 1) ? "V" + y : "M" + getX(second) + " " + y)
                        .append('H')
                        .append(getX(second + 1));
            }
        });
        return new Series(name, path.toString());
    }

    private boolean hasAttempts(int second) {
        Bucket bucket = buckets.get(second);
        return bucket != null && bucket.attemptsPerSecond() > 0;
    }

    private double findMaximum(ToDoubleFunction<Bucket> value) {
        return buckets.values().stream().mapToDouble(value).max().orElse(0);
    }

    private Span createSpan(Period period) {
        int x = getX(period.startSeconds());
        return new Span(x, getX(period.endSeconds()) - x, period.name());
    }

    private int getX(double seconds) {
        double silenceSeconds = endSeconds - silenceStartSeconds;
        double silenceFraction = Math.min(MAX_SILENCE_FRACTION, silenceSeconds / endSeconds);
        double time = Math.min(seconds, endSeconds);
        double fraction = time <= silenceStartSeconds
                ? (1 - silenceFraction) * time / silenceStartSeconds
                : 1 - silenceFraction * (endSeconds - time) / silenceSeconds;
        return LEFT + (int) Math.round(fraction * (RIGHT - LEFT));
    }

    private static int getY(double fraction) {
        return BOTTOM - (int) Math.round(Math.clamp(fraction, 0, 1) * (BOTTOM - TOP));
    }

    /** Returns the least of 1, 2, 5, 10, 20 and so on that is at least {@code minimum}. */
    private static long chooseStep(double minimum) {
        return LongStream.iterate(1, power -> power * 10)
                .flatMap(power -> LongStream.of(power, 2 * power, 5 * power))
                .filter(step -> step >= minimum)
                .findFirst()
                .orElseThrow();
    }
}
