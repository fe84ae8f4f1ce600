package dev.effectcert.experiment.race;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Wakes the one thread that runs a race when an event loop has changed the state of a racer. */
final class ChangeSignal {
    private final Semaphore changes = new Semaphore(0);

    void signalChange() {
        changes.release();
    }

    /** Returns after a change since the previous call, or after {@code timeoutNs}. */
    void awaitChange(long timeoutNs) throws InterruptedException {
        if (changes.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS)) {
            changes.drainPermits();
        }
    }

    /** Returns whether {@code condition} held within {@code timeout}. */
    boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            long remainingNs = deadlineNs - System.nanoTime();
            if (remainingNs <= 0) {
                return false;
            }
            awaitChange(remainingNs);
        }
        return true;
    }
}
