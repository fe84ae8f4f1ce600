package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WatermarkTimerTest {
    private final WatermarkTimer timer = new WatermarkTimer(Duration.ofSeconds(1));

    @Test
    void shouldDelayACandidateByTwoStallThresholds() {
        assertThat(timer.addCandidate(1, WatermarkTimer.PERIOD)).isEmpty();
        assertThat(timer.addCandidate(2, WatermarkTimer.PERIOD)).isEmpty();
        assertThat(timer.addCandidate(3, WatermarkTimer.PERIOD)).hasValue(1);
        assertThat(timer.addCandidate(4, WatermarkTimer.PERIOD)).hasValue(2);
    }

    @Test
    void shouldNotCountAStallTowardTheDelay() {
        assertThat(timer.addCandidate(1, WatermarkTimer.PERIOD)).isEmpty();
        assertThat(timer.addCandidate(2, Duration.ofSeconds(10))).isEmpty();
        assertThat(timer.addCandidate(3, WatermarkTimer.PERIOD)).isEmpty();
        assertThat(timer.addCandidate(4, WatermarkTimer.PERIOD)).hasValue(2);
    }
}
