package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.Progress;
import dev.effectcert.evidence.Phase;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RemainingTimeEstimatorTest {
    private final RemainingTimeEstimator estimator = new RemainingTimeEstimator(10_000, Duration.ofMinutes(5));

    @Test
    void shouldFollowTheRecentRateOfTheLoad() {
        assertThat(estimateSeconds(Phase.RACES, 0, 0, 0)).isEmpty();
        assertThat(estimateSeconds(Phase.LOAD, 10, 1000, 0)).isEmpty();
        assertThat(estimateSeconds(Phase.LOAD, 20, 2000, 0)).contains(380L);
        assertThat(estimateSeconds(Phase.LOAD, 50, 2300, 0)).contains(1070L);
        assertThat(estimateSeconds(Phase.LOAD, 80, 2300, 0)).isEmpty();
    }

    @Test
    void shouldMeasureExperimentsOnlyAfterTheLoad() {
        assertThat(estimateSeconds(Phase.LOAD, 0, 0, 10)).isEmpty();
        assertThat(estimateSeconds(Phase.HEALING, 10, 10_000, 10)).isEmpty();
        assertThat(estimateSeconds(Phase.HEALING, 20, 10_000, 40)).contains(320L);
    }

    private Optional<Long> estimateSeconds(Phase phase, int timeSeconds, int effectCount, int finishedCount) {
        Progress.Counts counts = new Progress.Counts(
                0, effectCount, 0, 0, 0, new Progress.ExperimentCounts(0, finishedCount, 100, 0, 0));
        return estimator
                .estimateRemainingTime(phase, counts, TimeUnit.SECONDS.toNanos(timeSeconds))
                .map(Duration::toSeconds);
    }
}
