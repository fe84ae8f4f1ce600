package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskCallsTest {
    @Test
    void shouldEndAnInstallationThatHangs() {
        assertThatThrownBy(() -> TaskCalls.awaitInstallation(() -> false, () -> false, Duration.ofMillis(10)))
                .hasMessageContaining("did not install the build within");
    }

    @Test
    void shouldEndAnInstallationOnceTheRunIsAborted() {
        AtomicInteger attemptCount = new AtomicInteger();

        assertThatThrownBy(() -> TaskCalls.awaitInstallation(
                        () -> attemptCount.incrementAndGet() < 0, () -> attemptCount.get() == 3, Duration.ofHours(1)))
                .hasMessageContaining("the run ended");
        assertThat(attemptCount).hasValue(3);
    }
}
