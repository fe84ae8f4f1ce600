package dev.effectcert.experiment.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Sender;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StallDetectorTest {
    private static final Sender SENDER = new Sender(3, 2);
    private static final Duration THRESHOLD = Duration.ofNanos(500);

    private final FakeRecorder recorder = new FakeRecorder();
    private int starvationCount;
    private final StallDetector detector = new StallDetector(recorder, THRESHOLD, () -> starvationCount++);
    private final HealthCheckSchedule schedule = new HealthCheckSchedule(THRESHOLD);

    @BeforeEach
    void startDetection() {
        detector.startDetection(SENDER);
    }

    @Test
    void shouldRecordEachSilenceAboveTheThresholdOnce() {
        sendTraffic(SENDER, 500);
        sendTraffic(SENDER, 1700);
        sendTraffic(SENDER, 1800);

        assertThat(recorder.events).containsExactly(new HostStalled(SENDER, 1200));
    }

    /** The measurement covers the last 900 of 1,200 ns, of which an ordinary virtual machine loses up to 135. */
    @ParameterizedTest
    @CsvSource({"0, ", "135, ", "300, 300"})
    void shouldRecordAStallAsStarvationOnlyIfTheHostWaitedForMuchOfIt(long waitNs, Long expectedStarvedNs) {
        measureWaits(300, waitNs);
        sendTraffic(SENDER, 1200);
        sendTraffic(SENDER, 2400);

        assertThat(recorder.events)
                .containsExactly(new HostStalled(SENDER, 1200, expectedStarvedNs), new HostStalled(SENDER, 1200));
        assertThat(starvationCount).isEqualTo(expectedStarvedNs == null ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource({"200, 200, 0", "300, 99, 0", "300, 100, 1"})
    void shouldReportStarvationBeforeItCausesAStall(long measurementNs, long waitNs, int expectedCount) {
        measureWaits(measurementNs, waitNs);
        sendTraffic(SENDER, 450);

        assertThat(recorder.events).isEmpty();
        assertThat(starvationCount).isEqualTo(expectedCount);
    }

    @Test
    void shouldHoldTheWatermarkBackWhileAReadyHostIsSilent() {
        sendTraffic(SENDER, 300);
        recorder.timeNs = 5000;
        assertThat(detector.findCompleteNs()).isEqualTo(300);

        detector.stopDetection();
        recorder.timeNs = 6000;
        assertThat(detector.findCompleteNs()).isEqualTo(6000);
    }

    @Test
    void shouldRecordStallThatEndsWithExitAndIgnoreEarlierIncarnation() {
        sendTraffic(new Sender(3, 1), 400);
        recorder.timeNs = 600;
        detector.stopDetection();
        recorder.timeNs = 5000;
        detector.recordCurrentStall();

        assertThat(recorder.events).containsExactly(new HostStalled(SENDER, 600));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 100, 300, 499, 800, 3000})
    void shouldFindNoStallAfterTheFirstResponseOfASlowHealthEndpoint(long latencyNs) {
        schedule.noteLatency(latencyNs);
        detector.stopDetection();
        Queue<Long> responseTimesNs = new ArrayDeque<>();
        for (; recorder.timeNs < 20_000; recorder.timeNs = recorder.getTimeNs() + 1) {
            if (recorder.timeNs == latencyNs) {
                detector.startDetection(SENDER);
            }
            if (responseTimesNs.remove(recorder.timeNs)) {
                detector.noteTraffic(SENDER);
                schedule.endCheck();
            }
            if (recorder.timeNs % schedule.getInterval().toNanos() == 0
                    && schedule.tryStartCheck(Duration.ofSeconds(1))) {
                responseTimesNs.add(recorder.timeNs + latencyNs);
            }
        }
        detector.stopDetection();

        assertThat(recorder.events).isEmpty();
    }

    @Test
    void shouldNotAccumulateChecksOfAPausedHost() {
        schedule.noteLatency(1);

        assertThat(schedule.tryStartCheck(Duration.ofSeconds(1))).isTrue();
        assertThat(schedule.tryStartCheck(Duration.ofSeconds(1))).isTrue();
        assertThat(schedule.tryStartCheck(Duration.ofSeconds(1))).isFalse();
    }

    private void measureWaits(long timeNs, long waitNs) {
        recorder.timeNs = timeNs;
        detector.measureWaitsIfSilent(schedule.getOverdueSilence(), () -> () -> waitNs);
    }

    private void sendTraffic(Sender sender, long timeNs) {
        recorder.timeNs = timeNs;
        detector.noteTraffic(sender);
    }
}
