package dev.effectcert.experiment.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LivenessTrackerTest {
    private static final long WINDOW_NS = 10;
    private static final long HORIZON_NS = 5;

    private final LivenessTracker tracker =
            new LivenessTracker(Duration.ofNanos(WINDOW_NS), Duration.ofNanos(HORIZON_NS), Duration.ofNanos(2), 0);

    @Test
    void shouldStayCompleteAfterAWindowOfTrafficUntilTheWindowRestarts() {
        addEvidence(2, 4, 6, 8, 10, 9, 30);
        assertThat(tracker.isComplete()).isTrue();

        tracker.limitLiveTime(Duration.ofNanos(1));
        assertThat(tracker.getRemainingTime()).hasNanos(9);
    }

    @Test
    void shouldNotCountAHangThatEndsWithinTheWindow() {
        addEvidence(1, 8, 10);

        assertThat(tracker.getRemainingTime()).hasNanos(7);
    }

    @Test
    void shouldNotCountAHangThatEndsJustAfterTheFirstProbe() {
        addEvidence(11);

        assertThat(tracker.getRemainingTime()).hasNanos(WINDOW_NS);
    }

    @Test
    void shouldRequireTheRedeliveryHorizonAfterALateHang() {
        addEvidence(2, 4, 6, 8, 9, 14);

        assertThat(tracker.getRemainingTime()).hasNanos(HORIZON_NS);
    }

    @Test
    void shouldCountEachSlowAnswerInPart() {
        addEvidence(13, 16, 19, 22, 25);
        assertThat(tracker.getRemainingTime()).hasNanos(2);

        addEvidence(28);
        assertThat(tracker.isComplete()).isTrue();
    }

    private void addEvidence(long... timesNs) {
        LongStream.of(timesNs).forEach(timeNs -> tracker.addEvidence(timeNs, WINDOW_NS));
    }
}
