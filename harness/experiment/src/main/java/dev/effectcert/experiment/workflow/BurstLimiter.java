package dev.effectcert.experiment.workflow;

import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Spreads out tasks that each keep a core busy, such as a host's first workflow. All at once, they would
 * starve the agent and the hosts that hold leases. Thread-safe.
 */
final class BurstLimiter {
    private static final int MIN_CONCURRENCY = 4;
    /** A longer task may be waiting instead of computing. */
    private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(1);

    private final TaskScope tasks;
    private final Duration permitTimeout;
    private final Semaphore permits;

    BurstLimiter(TaskScope tasks) {
        this(
                tasks,
                PERMIT_TIMEOUT,
                Math.max(MIN_CONCURRENCY, Runtime.getRuntime().availableProcessors() / 2));
    }

    BurstLimiter(TaskScope tasks, Duration permitTimeout, int concurrency) {
        this.tasks = tasks;
        this.permitTimeout = permitTimeout;
        permits = new Semaphore(concurrency, /* fair= */ true);
    }

    /** Waits for a permit, and returns when {@code task} has ended. */
    void runTask(Runnable task) {
        Waits.acquirePermit(permits);
        CompletableFuture<?> completion = tasks.forkTask(task);
        try {
            Waits.awaitCompletion(completion, permitTimeout);
        } finally {
            permits.release();
        }
        Waits.awaitResult(completion);
    }
}
