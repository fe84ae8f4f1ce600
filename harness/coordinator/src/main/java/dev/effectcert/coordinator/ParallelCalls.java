package dev.effectcert.coordinator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs blocking calls concurrently. */
final class ParallelCalls {
    @FunctionalInterface
    interface Call<T, R> {
        R callTarget(T target) throws IOException, InterruptedException;
    }

    private ParallelCalls() {}

    /** Returns one finished future for each target. A call that exceeds {@code timeout} is interrupted and cancelled. */
    static <T, R> List<Future<R>> callTargets(List<T> targets, Duration timeout, Call<T, R> call)
            throws InterruptedException {
        List<Callable<R>> tasks = targets.stream()
                .<Callable<R>>map(target -> () -> call.callTarget(target))
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return executor.invokeAll(tasks, timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
    }
}
