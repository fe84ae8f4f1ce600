package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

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

        assertThat(timer.advanceTime(TIMEOUT, Duration.ZERO)).isFalse();
        assertThat(timer.advanceTime(accrued, accrued)).isFalse();
        assertThat(timer.advanceTime(TICK, Duration.ZERO)).isTrue();
    }

    @Test
    void shouldAllowTimeForClosingWorkflowsOnceAWindowWasFull() {
        Duration window = PLAN.getQuietWindow();
        assertThat(timer.advanceTime(window, window)).isFalse();

        assertThat(timer.advanceTime(
                        TIMEOUT.plus(window.multipliedBy(2)).plus(PLAN.getProgressTimeout()), Duration.ZERO))
                .isFalse();
        assertThat(timer.advanceTime(TICK, Duration.ZERO)).isTrue();
    }
}
