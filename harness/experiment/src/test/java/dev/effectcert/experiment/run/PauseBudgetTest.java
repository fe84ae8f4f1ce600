package dev.effectcert.experiment.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PauseBudgetTest {
    private static final Duration PAUSE = Duration.ofMillis(30);

    private final PauseBudget budget = new PauseBudget();

    @Test
    void shouldStillPauseAfterMinutesOfAServicesOwnConnections() {
        Duration elapsed = Duration.ZERO;
        int pauseCount = 0;
        while (elapsed.toMinutes() < 3) {
            assertThat(budget.needsPause(true)).isTrue();
            Duration interval = budget.addPause(PAUSE);
            assertThat(interval).isBetween(PAUSE, Duration.ofSeconds(15));
            elapsed = elapsed.plus(PAUSE).plus(interval);
            pauseCount++;
        }

        assertThat(PAUSE.multipliedBy(pauseCount)).isLessThan(Duration.ofSeconds(10));
    }

    @Test
    void shouldPauseRepeatedlyAfterOneConnectionAndNeverWithoutOne() {
        assertThat(budget.needsPause(false)).isFalse();

        int pauseCount = 0;
        while (budget.needsPause(pauseCount == 0)) {
            budget.addPause(PAUSE);
            pauseCount++;
        }

        assertThat(pauseCount).isEqualTo(20);
    }
}
