package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Sender;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private static final Sender SENDER = new Sender(3, 2);
    private final FakeRecorder recorder = new FakeRecorder();
    private final StallDetector detector = new StallDetector(recorder, Duration.ofNanos(100));

    @BeforeEach
    void startDetection() {
        detector.startDetection(SENDER);
    }

    @Test
    void shouldRecordNothingWhileChecksSucceedInTime() {
        completeCheck(SENDER, 50, 60);
        completeCheck(SENDER, 140, 150);
        assertThat(recorder.events).isEmpty();
    }

    @Test
    void shouldMeasureFromWhenThePreviousCheckWasSent() {
        completeCheck(SENDER, 10, 90);
        completeCheck(SENDER, 120, 130);
        assertThat(recorder.events).containsExactly(new HostStalled(SENDER, 120));
    }

    @Test
    void shouldRecordOneSlowCheckOnce() {
        completeCheck(SENDER, 30, 1000);
        completeCheck(SENDER, 1030, 1040);
        assertThat(recorder.events).containsExactly(new HostStalled(SENDER, 1000));
    }

    @Test
    void shouldRecordStallThatEndsWithExitAndIgnoreEarlierIncarnation() {
        completeCheck(new Sender(3, 1), 80, 90);
        recorder.timeNs = 150;
        detector.stopDetection();
        recorder.timeNs = 1000;
        detector.recordCurrentStall();
        assertThat(recorder.events).containsExactly(new HostStalled(SENDER, 150));
    }

    private void completeCheck(Sender sender, long sentNs, long receivedNs) {
        recorder.timeNs = receivedNs;
        detector.noteHealthyCheck(sender, sentNs);
    }
}
