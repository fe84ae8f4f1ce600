package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickPeriodsTest {
    @ParameterizedTest
    @CsvSource({"2, 12, 1", "15, 36, 6", "250, 410, 30", "2, 900, 5", "290, 300, 30", "4790, 4800, 30"})
    void shouldKeepTickingThroughAWaitAFaultAndARecovery(int leaseSeconds, int deadlineSeconds, int expectedSeconds) {
        Duration deadline = Duration.ofSeconds(deadlineSeconds);
        Timings timings =
                new Timings(Duration.ofSeconds(leaseSeconds), deadline, Duration.ofSeconds(1), deadline, null);

        Duration period = TickPeriods.choosePeriod(timings);

        assertThat(period).hasSeconds(expectedSeconds);
        assertThat(period.multipliedBy(TickPeriods.chooseTickCount(timings)))
                .isGreaterThan(deadline.multipliedBy(5))
                .isGreaterThan(Duration.ofSeconds(6L * leaseSeconds));
    }
}
