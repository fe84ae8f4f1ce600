package dev.effectcert.coordinator;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Judges one run at a time in this process. A judgment uses every core, so concurrent ones would finish no sooner, and
 * together they could exhaust the heap of each successor in turn. A judgment ignores interrupts, so it has a thread of its
 * own, which its caller can leave behind. Thread-safe.
 */
public final class SharedJudge {
    public static final SharedJudge INSTANCE = new SharedJudge(Duration.ofMinutes(2));

    private final Semaphore permit = new Semaphore(1, /* fair= */ true);
    private final Duration maxExclusiveTime;

    /** A judgment that lasts longer than {@code maxExclusiveTime} no longer delays the next. */
    SharedJudge(Duration maxExclusiveTime) {
        this.maxExclusiveTime = maxExclusiveTime;
    }

    /** Waits for the other judgments, and keeps the next one waiting until the result is completed. */
    public CompletableFuture<Void> acquirePermit() throws InterruptedException {
        permit.acquire();
        return scheduleRelease();
    }

    /** {@code timeout} begins once the other judgments have ended. */
    <T> T runJudgment(Supplier<T> judgment, Duration timeout) throws InterruptedException, TimeoutException {
        return awaitJudgment(acquirePermit(), judgment, timeout);
    }

    void runUnlessBusy(Runnable judgment, Duration timeout) throws InterruptedException, TimeoutException {
        // Unlike the form without a timeout, this one does not overtake a waiting thread.
        if (permit.tryAcquire(0, TimeUnit.SECONDS)) {
            var _ = awaitJudgment(
                    scheduleRelease(),
                    () -> {
                        judgment.run();
                        return true;
                    },
                    timeout);
        }
    }

    private CompletableFuture<Void> scheduleRelease() {
        CompletableFuture<Void> release =
                new CompletableFuture<Void>().orTimeout(maxExclusiveTime.toNanos(), TimeUnit.NANOSECONDS);
        var _ = release.whenComplete((_, _) -> permit.release());
        return release;
    }

    private static <T> T awaitJudgment(CompletableFuture<Void> release, Supplier<T> judgment, Duration timeout)
            throws InterruptedException, TimeoutException {
        try {
            return CompletableFuture.supplyAsync(
                            judgment,
                            task -> Thread.ofPlatform().daemon().name("judge").start(task))
                    .whenComplete((_, _) -> release.complete(null))
                    .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }
}
