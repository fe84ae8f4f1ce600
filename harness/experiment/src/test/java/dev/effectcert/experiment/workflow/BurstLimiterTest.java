package dev.effectcert.experiment.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BurstLimiterTest {
    private static final int TASK_COUNT = 6;

    @Test
    void shouldLimitTheConcurrencyOfShortTasks() {
        assertThat(measureConcurrency(Duration.ofMinutes(1), Duration.ofMillis(50)))
                .isBetween(1, 2);
    }

    @Test
    void shouldNotBlockTasksThatWaitForEachOther() {
        assertThat(measureConcurrency(Duration.ofMillis(1), Duration.ofSeconds(20)))
                .isEqualTo(TASK_COUNT);
    }

    /** Each task waits up to {@code taskTimeout} for all others to start. */
    private static int measureConcurrency(Duration permitTimeout, Duration taskTimeout) {
        CountDownLatch starts = new CountDownLatch(TASK_COUNT);
        AtomicInteger runningCount = new AtomicInteger();
        AtomicInteger maxRunningCount = new AtomicInteger();
        try (TaskScope tasks = new TaskScope(_ -> {})) {
            BurstLimiter limiter = new BurstLimiter(tasks, permitTimeout, 2);
            tasks.runInParallel(
                    Collections.nCopies(TASK_COUNT, 0),
                    _ -> limiter.runTask(() -> {
                        maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                        starts.countDown();
                        Waits.callBlocking(() -> starts.await(taskTimeout.toMillis(), TimeUnit.MILLISECONDS));
                        runningCount.decrementAndGet();
                    }));
        }
        return maxRunningCount.get();
    }
}
