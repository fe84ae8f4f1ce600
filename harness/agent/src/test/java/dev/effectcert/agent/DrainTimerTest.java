package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.DrainTimer.State;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DrainTimerTest {
    private static final Plan PLAN = Plan.create(
            1, Profiles.load(Profiles.QUICK), Manifests.load(Path.of("../../engines/reference/engine.yaml")));
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TICK = Duration.ofMillis(1);

    private final DrainTimer timer = new DrainTimer(PLAN, TIMEOUT);

    @Test
    void shouldLetAWindowThatBeganInTimeEndAfterTheTimeout() {
        Duration accrued = PLAN.getQuietWindow().minus(TICK);

        assertThat(timer.advanceTime(TIMEOUT, Duration.ZERO)).isEqualTo(State.IN_TIME);
        assertThat(timer.advanceTime(accrued, accrued)).isEqualTo(State.IN_TIME);
        assertThat(timer.advanceTime(TICK, Duration.ZERO)).isEqualTo(State.ENGINE_LATE);
    }

    @Test
    void shouldAllowTimeForClosingWorkflowsOnceAWindowWasFull() {
        Duration window = PLAN.getQuietWindow();
        assertThat(timer.advanceTime(window, window)).isEqualTo(State.IN_TIME);

        assertThat(timer.advanceTime(
                        TIMEOUT.plus(window.multipliedBy(2)).plus(PLAN.getProgressTimeout()), Duration.ZERO))
                .isEqualTo(State.IN_TIME);
        assertThat(timer.advanceTime(TICK, Duration.ZERO)).isEqualTo(State.ENGINE_LATE);
    }

    @Test
    void shouldNotCountTheWaitForAnotherMember() {
        Duration wait = TIMEOUT.multipliedBy(100);
        assertThat(timer.advanceTime(PLAN.getQuietWindow(), PLAN.getQuietWindow()))
                .isEqualTo(State.IN_TIME);
        assertThat(timer.advanceTime(wait, PLAN.getTotalQuiet().plus(wait))).isEqualTo(State.IN_TIME);

        // A step of that member's closing workflow runs here.
        assertThat(timer.advanceTime(TICK, PLAN.getQuietWindow())).isEqualTo(State.IN_TIME);
    }
}
