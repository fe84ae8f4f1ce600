package dev.effectcert.experiment.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressMonitorTest {
    private long timeNs;
    private long stepCount;
    private boolean faultActive;
    private final ProgressMonitor monitor =
            new ProgressMonitor(() -> timeNs, () -> stepCount, () -> faultActive, Duration.ofNanos(100));

    @Test
    void shouldTimeOutOnlyWithoutStepsCompletionsAndFaults() {
        timeNs += 101;
        stepCount++;
        assertThat(monitor.hasTimedOut()).isFalse();
        timeNs += 101;
        monitor.noteCompletion();
        assertThat(monitor.hasTimedOut()).isFalse();
        timeNs += 101;
        faultActive = true;
        assertThat(monitor.hasTimedOut()).isFalse();
        faultActive = false;
        timeNs += 100;
        assertThat(monitor.hasTimedOut()).isFalse();
        timeNs++;
        assertThat(monitor.hasTimedOut()).isTrue();
    }

    @Test
    void shouldAbandonLaterPhasesOfEngineThatNeverCompletedWorkflow() {
        exhaustTimeouts();
        monitor.startPhase();
        assertThat(monitor.findAbandonCause()).isPresent();
    }

    @Test
    void shouldRunLaterPhasesOfEngineThatLostSomeWorkflows() {
        monitor.noteCompletion();
        exhaustTimeouts();
        assertThat(monitor.findAbandonCause()).isPresent();
        monitor.startPhase();
        assertThat(monitor.findAbandonCause()).isEmpty();
    }

    private void exhaustTimeouts() {
        for (int count = 0; count < ProgressMonitor.MAX_CONSECUTIVE_TIMEOUTS; count++) {
            monitor.noteTimeout();
        }
    }
}
