package dev.effectcert.coordinator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs blocking calls concurrently. */
final class ParallelCalls {
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    // A wait of POLL_INTERVAL_NS that takes longer than this shows that the process did not run.
    private static final long MAX_COUNTED_WAIT_NS = 3 * POLL_INTERVAL_NS;

    @FunctionalInterface
    interface Call<T, R> {
        R callTarget(T target) throws IOException, InterruptedException;
    }

    private ParallelCalls() {}

    /**
     * Returns one finished future for each target. A call that exceeds {@code timeout} is interrupted and cancelled. A pause of
     * this process does not count, since no target can be heard during it.
     */
    static <T, R> List<Future<R>> callTargets(List<T> targets, Duration timeout, Call<T, R> call)
            throws InterruptedException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<R>> futures = targets.stream()
                    .map(target -> executor.submit(() -> call.callTarget(target)))
                    .toList();
            executor.shutdown();
            try {
                long remainingNs = timeout.toNanos();
                while (remainingNs > 0 && !executor.isTerminated()) {
                    long startNs = System.nanoTime();
                    var _ = executor.awaitTermination(Math.min(remainingNs, POLL_INTERVAL_NS), TimeUnit.NANOSECONDS);
                    remainingNs -= Math.min(System.nanoTime() - startNs, MAX_COUNTED_WAIT_NS);
                }
            } finally {
                futures.forEach(future -> future.cancel(true));
            }
            return futures;
        }
    }
}
