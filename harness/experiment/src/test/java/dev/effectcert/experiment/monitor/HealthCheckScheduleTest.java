package dev.effectcert.experiment.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HealthCheckScheduleTest {
    @Test
    void shouldReplaceChecksOfFastEndpointWithOtherTraffic() {
        HealthCheckSchedule fast = new HealthCheckSchedule(Duration.ofMillis(600));
        HealthCheckSchedule slow = new HealthCheckSchedule(Duration.ofMillis(600));
        fast.noteLatency(1_000_000);
        slow.noteLatency(500_000_000);

        assertThat(fast.tryStartCheck(Duration.ofMillis(150))).isFalse();
        assertThat(fast.computeDelay(Duration.ofMillis(150))).hasMillis(50);
        assertThat(fast.tryStartCheck(Duration.ofMillis(200))).isTrue();
        assertThat(slow.tryStartCheck(Duration.ofMillis(150))).isTrue();
    }
}
