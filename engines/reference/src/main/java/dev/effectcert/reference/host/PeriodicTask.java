package dev.effectcert.reference.host;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Starts a task at a fixed interval, each time on a new virtual thread, while fewer than a limit are running. */
public final class PeriodicTask implements AutoCloseable {
    private final Thread timer;

    public PeriodicTask(Duration interval, int maxConcurrency, Runnable task) {
        this(interval, maxConcurrency, () -> true, task);
    }

    /** While {@code hasWork} is false, it sets no timer. {@link #signalWork} must follow each change to true. */
    PeriodicTask(Duration interval, int maxConcurrency, BooleanSupplier hasWork, Runnable task) {
        timer = Thread.startVirtualThread(() -> repeatTask(interval, new Semaphore(maxConcurrency), hasWork, task));
    }

    void signalWork() {
        LockSupport.unpark(timer);
    }

    @Override
    public void close() {
        timer.interrupt();
    }

    private static void repeatTask(Duration interval, Semaphore permits, BooleanSupplier hasWork, Runnable task) {
        try {
            while (true) {
                long startNs = System.nanoTime();
                while (!hasWork.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
                    LockSupport.park();
                }
                // The next run comes when it would have come without the pause.
                Thread.sleep(interval.minusNanos((System.nanoTime() - startNs) % interval.toNanos()));
                permits.acquire();
                Thread.startVirtualThread(() -> {
                    try {
                        task.run();
                    } finally {
                        permits.release();
                    }
                });
            }
        } catch (InterruptedException _) {
            // The task was closed.
        }
    }
}
