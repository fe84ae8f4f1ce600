package dev.effectcert.lab.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
    @Test
    void shouldRepeatAnActionThatThrowsAnError() throws InterruptedException {
        CountDownLatch calls = new CountDownLatch(2);
        try (PeriodicTask _ = new PeriodicTask("test", Duration.ofMillis(10), () -> {
            calls.countDown();
            throw new StackOverflowError();
        })) {
            assertThat(calls.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }
}
