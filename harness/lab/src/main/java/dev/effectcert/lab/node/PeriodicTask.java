package dev.effectcert.lab.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action on a thread of its own until it is closed. A failure is logged, and the action runs again. */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    /** One repetition. */
    @FunctionalInterface
    public interface Action {
        void runAction() throws IOException, InterruptedException;
    }

    private final ScheduledExecutorService executor;

    public PeriodicTask(String name, Duration interval, Action action) {
        executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
        var _ = executor.scheduleWithFixedDelay(
                () -> runLogged(name, action), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Interrupts the action and waits for it. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private void runLogged(String name, Action action) {
        try {
            action.runAction();
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            // The executor would silently stop repeating an action that throws.
            if (!executor.isShutdown()) {
                LOG.warn("Task {} failed: {}", name, e.toString());
            }
        }
    }
}
