package dev.effectcert.witness.replica;

import dev.effectcert.witness.rpc.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking disk tasks on other threads, and completes them on the replica's event loop, which owns its state. */
final class DiskExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskExecutor.class);
    private static final long FAILURE_RETENTION_NS = Duration.ofSeconds(2).toNanos();

    @FunctionalInterface
    interface Task<T> {
        T run(StreamFiles files) throws IOException;
    }

    private final StreamFiles files;
    private final Executor diskThreads;
    private final Scheduler scheduler;
    private long failingUntilNs;

    DiskExecutor(StreamFiles files, Executor diskThreads, Scheduler scheduler) {
        this.files = files;
        this.diskThreads = diskThreads;
        this.scheduler = scheduler;
        this.failingUntilNs = scheduler.getNanoTime();
    }

    <T> CompletableFuture<T> submitTask(Task<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        diskThreads.execute(() -> {
            try {
                T value = task.run(files);
                scheduler.execute(() -> result.complete(value));
            } catch (IOException | RuntimeException e) {
                scheduler.execute(() -> {
                    recordFailure(e);
                    result.completeExceptionally(e);
                });
            }
        });
        return result;
    }

    boolean isFailing() {
        return scheduler.getNanoTime() - failingUntilNs < 0;
    }

    private void recordFailure(Exception failure) {
        if (!isFailing()) {
            LOG.error("disk operation failed, and nothing that it wrote is acknowledged: {}", failure.toString());
        }
        failingUntilNs = scheduler.getNanoTime() + FAILURE_RETENTION_NS;
    }
}
