package dev.effectcert.coordinator;

import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Counts, in the registry, the attempts in a row that began one task of a run and did not finish it. A task that exhausts the
 * heap ends the process, so without a limit it would end every coordinator in turn, and stop all other runs. An attempt
 * is a crash if it recorded an exception or a shortage of memory. Any other was interrupted, as by a kill or a takeover.
 */
public record CrashCounter(CoordinatorContext context, Task task, String runId, long maxHeapBytes) {
    public static final int LIMIT = 3;

    // Bounds the crashes that leave no record, such as one allocation of more than half of the heap.
    public static final int INTERRUPTION_LIMIT = 20;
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
    record Attempts(int count, long maxHeapBytes, int interruptionCount) {
        static final Attempts NONE = new Attempts(0, 0, 0);

        boolean isAtLimit() {
            return count >= LIMIT || interruptionCount >= INTERRUPTION_LIMIT;
        }

        Attempts addCrash() {
            return new Attempts(count + 1, maxHeapBytes, interruptionCount);
        }

        Attempts addInterruption() {
            return new Attempts(count, maxHeapBytes, interruptionCount + 1);
        }
    }

    public CrashCounter(CoordinatorContext context, Task task, String runId) {
        this(context, task, runId, Runtime.getRuntime().maxMemory());
    }

    public boolean hasUnfinishedAttempt() {
        return !loadAttempts().equals(Attempts.NONE);
    }

    public boolean isAtLimit() {
        return loadAttemptsForHeap().isAtLimit();
    }

    /** Counts an attempt as a crash, however it ends, or returns false at the limit. */
    public boolean beginAttempt() {
        Attempts previous = loadAttemptsForHeap();
        if (previous.isAtLimit()) {
            return false;
        }
        storeAttempts(previous.addCrash());
        return true;
    }

    /** Counts an attempt as interrupted, or as a crash if memory runs low before the result is closed. */
    public MemoryMonitor beginMonitoredAttempt() {
        return beginMonitoredAttempt(loadAttemptsForHeap());
    }

    private MemoryMonitor beginMonitoredAttempt(Attempts previous) {
        storeAttempts(previous.addInterruption());
        return new MemoryMonitor(context.availableMemoryBytes(), () -> storeAttempts(previous.addCrash()));
    }

    private void finishAttempt() {
        storeAttempts(Attempts.NONE);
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

    /** Returns empty at the limit. An exception of {@code attempt} is a crash. */
    <T> Optional<T> runAttempt(Supplier<T> attempt) {
        Attempts previous = loadAttemptsForHeap();
        if (previous.isAtLimit()) {
            return Optional.empty();
        }
        MemoryMonitor monitor = beginMonitoredAttempt(previous);
        T result;
        try (monitor) {
            result = attempt.get();
        } catch (RuntimeException | Error e) {
            storeAttempts(previous.addCrash());
            throw e;
        }
        finishAttempt();
        return Optional.of(result);
    }

    /** A larger heap than any before starts the counts again. */
    private Attempts loadAttemptsForHeap() {
        Attempts stored = loadAttempts();
        return maxHeapBytes > stored.maxHeapBytes() ? new Attempts(0, maxHeapBytes, 0) : stored;
    }

    private Attempts loadAttempts() {
        return FORMAT.loadValue(context.registry(), task.keyPrefix + runId).orElse(Attempts.NONE);
    }

    private void storeAttempts(Attempts attempts) {
        FORMAT.replaceValue(context.registry(), context.epoch(), task.keyPrefix + runId, attempts);
    }
}
