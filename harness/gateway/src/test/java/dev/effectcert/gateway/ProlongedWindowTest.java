package dev.effectcert.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.DeliveryEvent.CanaryPlanted;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The window takes 100 ns and the horizon 20. A stall of more than 9 ns is deducted. */
class ProlongedWindowTest {
    private static final long WINDOW_NS = 100;
    private static final long TOTAL_QUIET_NS = 120;
    private static final CanaryPlanted CANARY = new CanaryPlanted(9000, 0, 2, 3);

    private final ClosingTracker tracker = new ClosingTracker(
            new QuietTracker(Duration.ofNanos(10)), Duration.ofNanos(WINDOW_NS), Duration.ofNanos(20), List.of());
    private long nowNs;

    @BeforeEach
    void startQuietPhase() {
        tracker.observeEvent(CANARY, 0);
        tracker.observeEvent(new PhaseStarted(Phase.QUIET), 0);
    }

    @Test
    void shouldFillTheWindowBetweenStallsThatRecurWithinIt() {
        for (int index = 0; index < 3; index++) {
            runFor(30);
            freezeFor(15);
        }
        runFor(9);
        assertThat(tracker.startClosing(nowNs)).isFalse();

        runFor(1);
        assertThat(tracker.startClosing(nowNs)).isTrue();
    }

    @Test
    void shouldRequireTheWholeHorizonAfterTheLastStall() {
        closeWindow();
        runFor(19);
        freezeFor(15);

        runFor(19);
        assertThat(tracker.getAccruedNs(nowNs)).isEqualTo(TOTAL_QUIET_NS - 1);
        runFor(1);
        assertThat(tracker.getAccruedNs(nowNs)).isEqualTo(TOTAL_QUIET_NS);
    }

    @Test
    void shouldNotBeReadyToSealWhileTheCanariesLapse() {
        closeWindow();
        runFor(50);

        assertThat(tracker.getAccruedNs(nowNs + 10)).isEqualTo(WINDOW_NS);
    }

    @Test
    void shouldRestartTheWindowIfAHostAlreadyHungWhenItWasClosed() {
        closeWindow();
        runFor(20);

        tracker.observeEvent(new HostStalled(GatewayFixture.HOST, 21), nowNs);

        assertThat(tracker.getAccruedNs(nowNs)).isZero();
        closeWindow();
    }

    private void closeWindow() {
        runFor(WINDOW_NS);
        assertThat(tracker.startClosing(nowNs)).isTrue();
        tracker.endClosing(nowNs);
    }

    private void runFor(long durationNs) {
        for (long index = 0; index < durationNs; index++) {
            tracker.observeEvent(CANARY, ++nowNs);
        }
    }

    private void freezeFor(long durationNs) {
        nowNs += durationNs;
        tracker.observeEvent(new HostStalled(GatewayFixture.HOST, durationNs), nowNs);
        tracker.observeEvent(new AgentStalled(durationNs), nowNs);
        tracker.observeEvent(CANARY, nowNs);
    }
}
