package dev.effectcert.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PhaseTimerTest {
    @Test
    void shouldCountTimeOfEveryCoordinatorButNotOfTakeover() {
        PhaseTimer timer = new PhaseTimer(100);

        assertThat(timer.recordPoll(110, false)).hasNanos(10);
        assertThat(timer.recordPoll(500, true)).hasNanos(10);
        assertThat(timer.recordPoll(520, false)).hasNanos(30);
    }
}
