package dev.effectcert.witness.rpc;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** An event loop and its monotonic clock. The simulation substitutes a deterministic one. Thread-safe. */
public interface Scheduler extends Executor {
    long getNanoTime();

    void scheduleTask(Duration delay, Runnable task);

    /** Blocks a thread other than the event loop until {@code future} has succeeded or failed. */
    void awaitCompletion(CompletableFuture<?> future) throws InterruptedIOException;

    default void awaitDelay(Duration delay) throws InterruptedIOException {
        CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
        scheduleTask(delay, () -> elapsed.complete(true));
        awaitCompletion(elapsed);
    }
}
