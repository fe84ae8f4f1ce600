package dev.effectcert.coordinator;

import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Counts, in the registry, the attempts in a row that began one task of a run and did not finish it. A task that exhausts the
 * heap ends the process, so without a limit it would end every coordinator in turn, and stop all other runs.
 */
public record CrashCounter(CoordinatorContext context, Task task, String runId, long maxHeapBytes) {
    public static final int LIMIT = 3;
    private static final DocumentFormat<Attempts> FORMAT = new DocumentFormat<>(Attempts.class, 1, 2);

    public enum Task {
        PLANNING("planning/"),
        PROVISIONAL_JUDGMENT("provisional-judgments/"),
        JUDGMENT("judgments/"),
        REPORT("reports/");

        private final String keyPrefix;

        Task(String keyPrefix) {
            this.keyPrefix = keyPrefix;
        }
    }

    /** {@code maxHeapBytes} is the largest heap of the counted attempts, and 0 in version 1. */
    record Attempts(int count, long maxHeapBytes) {}

    public CrashCounter(CoordinatorContext context, Task task, String runId) {
        this(context, task, runId, Runtime.getRuntime().maxMemory());
    }

    public boolean hasUnfinishedAttempt() {
        return loadAttempts().count() > 0;
    }

    public boolean isAtLimit() {
        Attempts stored = loadAttempts();
        return stored.count() >= LIMIT && maxHeapBytes <= stored.maxHeapBytes();
    }

    /** Counts an attempt, or returns false at the limit. A larger heap than any before starts the count again. */
    public boolean beginAttempt() {
        Attempts stored = loadAttempts();
        Attempts previous = maxHeapBytes > stored.maxHeapBytes() ? new Attempts(0, maxHeapBytes) : stored;
        if (previous.count() >= LIMIT) {
            return false;
        }
        storeAttempts(new Attempts(previous.count() + 1, previous.maxHeapBytes()));
        return true;
    }

    private void finishAttempt() {
        storeAttempts(new Attempts(0, 0));
    }

    /** Records that an attempt has ended without a crash, even on an interrupted thread. Does nothing if the epoch has ended. */
    public void resetCount() {
        boolean isInterrupted = Thread.interrupted();
        try {
            finishAttempt();
        } catch (RegistryRefusedException | RegistryUnavailableException _) {
            // The next attempt that finishes resets the count.
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Returns empty at the limit. An exception of {@code attempt} leaves it unfinished. */
    <T> Optional<T> runAttempt(Supplier<T> attempt) {
        if (!beginAttempt()) {
            return Optional.empty();
        }
        T result = attempt.get();
        finishAttempt();
        return Optional.of(result);
    }

    private Attempts loadAttempts() {
        return FORMAT.loadValue(context.registry(), task.keyPrefix + runId).orElse(new Attempts(0, 0));
    }

    private void storeAttempts(Attempts attempts) {
        FORMAT.replaceValue(context.registry(), context.epoch(), task.keyPrefix + runId, attempts);
    }
}
