package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageDetectorTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final OutageDetector detector = new OutageDetector(1, Duration.ofSeconds(5), 0);

    @ParameterizedTest
    @CsvSource({"4, true, false", "5, true, true", "60, false, false"})
    void shouldRememberAPauseThatExpiresTheWaitsOfCells(int pauseSeconds, boolean hasCellWork, boolean expectsFailure) {
        detector.recordSample(pauseSeconds * SECOND_NS, Duration.ZERO, hasCellWork);
        detector.recordSample((pauseSeconds + 1) * SECOND_NS, Duration.ZERO, true);

        assertThat(detector.recordPoll((pauseSeconds + 1) * SECOND_NS) != null).isEqualTo(expectsFailure);
    }

    @ParameterizedTest
    @CsvSource({"4, false, false", "5, false, true", "20, true, false"})
    void shouldRememberAWitnessOutageOnlyIfNoCoordinatorSawIt(
            int outageSeconds, boolean isPolled, boolean expectsFailure) {
        for (int second = 1; second <= outageSeconds; second++) {
            detector.recordSample(second * SECOND_NS, Duration.ofSeconds(second), true);
            if (isPolled) {
                assertThat(detector.recordPoll(second * SECOND_NS)).isNull();
            }
        }

        assertThat(detector.recordPoll(outageSeconds * SECOND_NS) != null).isEqualTo(expectsFailure);
    }

    @Test
    void shouldNotTakeTheSampleIntervalForAPause() {
        OutageDetector shortDetector = new OutageDetector(1, OutageDetector.SAMPLE_INTERVAL, 0);

        shortDetector.recordSample(OutageDetector.SAMPLE_INTERVAL.toNanos(), Duration.ZERO, true);

        assertThat(shortDetector.recordPoll(SECOND_NS)).isNull();
    }
}
