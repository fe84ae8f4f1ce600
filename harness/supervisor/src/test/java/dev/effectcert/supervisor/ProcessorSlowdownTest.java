package dev.effectcert.supervisor;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProcessorSlowdownTest {
    @Test
    void shouldShowThreadsThatCompeteForTheProcessors() {
        ProcessorSlowdown meter = new ProcessorSlowdown();
        AtomicBoolean isDone = new AtomicBoolean();
        for (int index = 0; index < 2 * Machine.CURRENT.getCoreCount(); index++) {
            Thread.ofPlatform().daemon().start(() -> {
                while (!isDone.get()) {
                    Thread.onSpinWait();
                }
            });
        }
        try {
            await().atMost(Duration.ofMinutes(1)).until(() -> meter.getAsDouble() > 1.5);
        } finally {
            isDone.set(true);
        }
    }
}
