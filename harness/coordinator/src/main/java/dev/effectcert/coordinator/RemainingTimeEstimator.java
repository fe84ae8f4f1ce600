package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** Estimates the time until a run's verdict from the recent rates of its load and its experiments. Not thread-safe. */
final class RemainingTimeEstimator {
    private static final Duration MIN_WINDOW = Duration.ofSeconds(3);
    private static final Duration MAX_WINDOW = Duration.ofSeconds(30);

    private final int stepCount;
    private final Duration quietWindow;
    private final RateMeter effects = new RateMeter();
    private final RateMeter experiments = new RateMeter();

    RemainingTimeEstimator(int stepCount, Duration quietWindow) {
        this.stepCount = stepCount;
        this.quietWindow = quietWindow;
    }

    /** Returns empty until the current phase has a measured rate. During the load it leaves out the experiments, whose rate is not yet known. */
    Optional<Duration> estimateRemainingTime(Phase phase, Progress.Counts counts, long nowNs) {

        if (phase == Phase.LOAD) {
            return effects.estimateTime(counts.effects(), stepCount, nowNs).map(quietWindow::plus);
        }
        Progress.ExperimentCounts experimentCounts = counts.experiments();
        return phase != Phase.HEALING || experimentCounts == null
                ? Optional.empty()
                : experiments
                        .estimateTime(experimentCounts.finished(), experimentCounts.planned(), nowNs)
                        .map(quietWindow::plus);
    }

    private static final class RateMeter {
        private record Sample(long count, long timeNs) {}

        private final Deque<Sample> samples = new ArrayDeque<>();

        Optional<Duration> estimateTime(long count, long targetCount, long nowNs) {
            samples.add(new Sample(count, nowNs));
            samples.removeIf(sample -> nowNs - sample.timeNs() > MAX_WINDOW.toNanos());
            Duration window = Duration.ofNanos(nowNs - samples.getFirst().timeNs());
            long increase = count - samples.getFirst().count();
            return increase <= 0 || window.compareTo(MIN_WINDOW) < 0
                    ? Optional.empty()
                    : Optional.of(window.multipliedBy(Math.max(0, targetCount - count))
                            .dividedBy(increase)
                            .truncatedTo(ChronoUnit.SECONDS));
        }
    }
}
