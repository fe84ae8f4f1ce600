package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class IdleTimerTest {
    private final IdleTimer timer = new IdleTimer(Duration.ofSeconds(20));

    @Test
    void shouldNeverAbortARunThatWaitsBehindOthers() {
        timer.addInterval(Duration.ofDays(1), /* hasUnjudgedTask= */ false, /* hasBusyAgent= */ true);
        timer.addInterval(Duration.ofSeconds(1), /* hasUnjudgedTask= */ false, /* hasBusyAgent= */ false);

        assertThat(timer.findAbortCause()).isEmpty();
    }

    @Test
    void shouldAbortOnceNoAgentHasHadATaskForThreeOutageTimeouts() {
        timer.addInterval(Duration.ofSeconds(60), /* hasUnjudgedTask= */ false, /* hasBusyAgent= */ false);
        assertThat(timer.findAbortCause()).isEmpty();

        timer.addInterval(Duration.ofSeconds(1), /* hasUnjudgedTask= */ false, /* hasBusyAgent= */ false);
        assertThat(timer.findAbortCause()).get().asString().startsWith("no agent took a task within");

        timer.addInterval(Duration.ofSeconds(1), /* hasUnjudgedTask= */ true, /* hasBusyAgent= */ false);
        assertThat(timer.findAbortCause()).isEmpty();
    }
}
