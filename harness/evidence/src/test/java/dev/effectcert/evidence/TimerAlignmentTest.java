package dev.effectcert.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerAlignmentTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 100", "1, 0, 99", "199, 0, 1", "-30, 0, 30", "30, 250, 270", "50, 250, 350"})
    void shouldEndAtTheNextMultipleOfThePeriod(long nowNs, long minDelayNs, long expectedDelayNs) {
        assertThat(TimerAlignment.alignDelay(nowNs, Duration.ofNanos(minDelayNs), Duration.ofNanos(100)))
                .isEqualTo(Duration.ofNanos(expectedDelayNs));
    }
}
