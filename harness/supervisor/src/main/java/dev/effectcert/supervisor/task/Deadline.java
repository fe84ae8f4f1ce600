package dev.effectcert.supervisor.task;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** An instant on this process's monotonic clock. */
public record Deadline(long timeNs) {
    public static Deadline fromTimeout(Duration timeout) {
        return new Deadline(System.nanoTime() + timeout.toNanos());
    }

    public boolean hasPassed() {
        return getRemainingTime().isZero();
    }

    public Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, timeNs - System.nanoTime()));
    }

    /** Shortens {@code timeout} so that it ends by this deadline. */
    public Duration limitTimeout(Duration timeout) {
        return Collections.min(List.of(timeout, getRemainingTime()));
    }
}
