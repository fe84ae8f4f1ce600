package dev.effectcert.coordinator;

import dev.effectcert.coordinator.HeapLimitedEvidence.HeapLimitError;
import dev.effectcert.evidence.RunDescription;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Admits the judgments of this process, as many at once as fit a third of its heap. Judged tasks can retain another half. A judgment
 * ignores interrupts, so it has a thread of its own, which its caller can leave behind. Thread-safe.
 */
public final class SharedJudge {
    private static final int MIB = 1 << 20;

    public static final SharedJudge INSTANCE =
            new SharedJudge((int) (Runtime.getRuntime().maxMemory() / 3 / MIB), Duration.ofMinutes(2));

    /** The reservation of a judgment that must run alone. */
    static final int WHOLE_BUDGET_MIB = Integer.MAX_VALUE;

    private static final int BASE_MIB = 32;
    private static final int MAX_BATCHES_MIB = 256;
    private static final int BATCH_BYTES_PER_STEP = 1024;
    // Twice what the first pass keeps, which covers a repeat of every step.
    private static final int TABLE_BYTES_PER_STEP = 48;

    private final int budgetMib;
    private final Semaphore freeMib;
    private final Duration maxReservationTime;

    /** A judgment that lasts longer than {@code maxReservationTime} no longer delays the next. */
    SharedJudge(int budgetMib, Duration maxReservationTime) {
        this.budgetMib = budgetMib;
        this.maxReservationTime = maxReservationTime;
        freeMib = new Semaphore(budgetMib, /* fair= */ true);
    }

    /** Returns the heap that the judgment of {@code run}, or of one of its tasks, usually needs. */
    static int estimateHeapMib(RunDescription run) {
        long stepCount = run.hasMainDeployment() ? run.profile().steps() : 0;
        return Math.toIntExact(BASE_MIB
                + Math.min(MAX_BATCHES_MIB, stepCount * BATCH_BYTES_PER_STEP / MIB)
                + stepCount * TABLE_BYTES_PER_STEP / MIB);
    }

    /** Waits for the other judgments, and keeps the next one waiting until the result is completed. */
    public CompletableFuture<Void> acquirePermit() throws InterruptedException {
        freeMib.acquire(budgetMib);
        return scheduleRelease(budgetMib);
    }

    /**
     * Waits until {@code heapMib} are free, and then for {@code timeout} at most. If the heap fills up, the others may have caused that,
     * so {@code judgment} runs once more, alone.
     */
    <T> T runJudgment(int heapMib, Supplier<T> judgment, Duration timeout)
            throws InterruptedException, TimeoutException {
        int reservedMib = Math.min(heapMib, budgetMib);
        freeMib.acquire(reservedMib);
        try {
            return awaitJudgment(scheduleRelease(reservedMib), judgment, timeout);
        } catch (IllegalStateException e) {
            if (reservedMib == budgetMib || !(e.getCause() instanceof HeapLimitError)) {
                throw e;
            }
            return runJudgment(WHOLE_BUDGET_MIB, judgment, timeout);
        }
    }

    void runUnlessBusy(int heapMib, Runnable judgment, Duration timeout) throws InterruptedException, TimeoutException {
        int reservedMib = Math.min(heapMib, budgetMib);
        // Unlike the form without a timeout, this one does not overtake a waiting thread.
        if (freeMib.tryAcquire(reservedMib, 0, TimeUnit.SECONDS)) {
            var _ = awaitJudgment(
                    scheduleRelease(reservedMib),
                    () -> {
                        judgment.run();
                        return true;
                    },
                    timeout);
        }
    }

    private CompletableFuture<Void> scheduleRelease(int reservedMib) {
        CompletableFuture<Void> release =
                new CompletableFuture<Void>().orTimeout(maxReservationTime.toNanos(), TimeUnit.NANOSECONDS);
        var _ = release.whenComplete((_, _) -> freeMib.release(reservedMib));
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
