package dev.effectcert.supervisor.task;

import dev.effectcert.evidence.TimerAlignment;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking calls that turn an interrupt into {@link CancellationException}, which ends a task without a failure. */
public final class Waits {
    private Waits() {}

    public interface BlockingCall<T> {
        T call() throws InterruptedException;
    }

    public interface BlockingAction {
        void run() throws InterruptedException;
    }

    public static <T> T callBlocking(BlockingCall<T> call) {
        try {
            return call.call();
        } catch (InterruptedException e) {
            throw convertInterrupt();
        }
    }

    public static void runBlocking(BlockingAction action) {
        try {
            action.run();
        } catch (InterruptedException e) {
            throw convertInterrupt();
        }
    }

    public static void sleepFor(Duration duration) {
        runBlocking(() -> Thread.sleep(duration));
    }

    /** Sleeps for at most {@code period}. The threads that poll with this wake up together. */
    public static void sleepUntilNextPeriod(Duration period) {
        sleepFor(TimerAlignment.alignDelay(Duration.ZERO, period));
    }

    public static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw convertInterrupt();
        } catch (ExecutionException e) {
            throw unwrapFailure(e);
        }
    }

    /** Returns whether {@code future} completed within {@code timeout}. */
    public static boolean awaitCompletion(Future<?> future, Duration timeout) {
        try {
            future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            throw convertInterrupt();
        } catch (ExecutionException e) {
            throw unwrapFailure(e);
        }
    }

    public static void acquirePermit(Semaphore semaphore) {
        runBlocking(semaphore::acquire);
    }

    private static CancellationException convertInterrupt() {
        Thread.currentThread().interrupt();
        return new CancellationException("thread was interrupted");
    }

    private static RuntimeException unwrapFailure(ExecutionException wrapper) {
        return wrapper.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(wrapper);
    }
}
