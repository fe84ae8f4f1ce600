package dev.effectcert.reference.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
    @Test
    void shouldRunOnlyOnceItHasWork() throws InterruptedException {
        AtomicBoolean hasWork = new AtomicBoolean();
        Semaphore runs = new Semaphore(0);
        try (PeriodicTask task = new PeriodicTask(Duration.ofMillis(1), 1, hasWork::get, runs::release)) {
            assertThat(runs.tryAcquire(50, TimeUnit.MILLISECONDS)).isFalse();

            hasWork.set(true);
            task.signalWork();

            assertThat(runs.tryAcquire(3, 1, TimeUnit.MINUTES)).isTrue();
        }
    }
}
