package dev.effectcert.agent;

import dev.effectcert.plan.Plan;
import java.time.Duration;

/** Says when the quiet window of a task has failed to begin in time. Not thread-safe. */
final class DrainTimer {
    // A closing workflow can add a second window, and a stall after it wastes both.
    private static final int CLOSING_WINDOW_COUNT = 3;

    private final Plan plan;
    private final Duration timeout;
    private Duration elapsed = Duration.ZERO;
    private boolean hasFullWindow;

    DrainTimer(Plan plan, Duration timeout) {
        this.plan = plan;
        this.timeout = timeout;
    }

    /** Adds {@code interval}, and returns whether the window that has {@code accruedQuiet} began after the timeout. */
    boolean advanceTime(Duration interval, Duration accruedQuiet) {
        elapsed = elapsed.plus(interval);
        hasFullWindow |= accruedQuiet.compareTo(plan.getQuietWindow()) >= 0;
        // No quiet accrues during the closing workflows.
        Duration extension = hasFullWindow
                ? plan.getQuietWindow().multipliedBy(CLOSING_WINDOW_COUNT).plus(plan.getProgressTimeout())
                : Duration.ZERO;
        return elapsed.minus(accruedQuiet).compareTo(timeout.plus(extension)) > 0;
    }
}
