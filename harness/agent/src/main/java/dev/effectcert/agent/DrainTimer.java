package dev.effectcert.agent;

import dev.effectcert.plan.Plan;
import java.time.Duration;

/**
 * Says when the quiet window of a task has failed to begin in time. A stall of the lab can make a correct engine send again, so the
 * engine gets its whole timeout after each. Not thread-safe.
 */
final class DrainTimer {
    // A closing workflow can add a second window, and a restart after it wastes both.
    private static final int CLOSING_WINDOW_COUNT = 3;
    // Another attempt, perhaps on another agent, then has better chances.
    private static final int MAX_TIMEOUT_COUNT = 3;

    enum State {
        IN_TIME,
        /** The lab has not stalled for a whole timeout, and the window has still not begun. */
        ENGINE_LATE,
        /** Stalls have renewed the timeout too often. */
        LAB_UNSTABLE
    }

    private final Plan plan;
    private final Duration timeout;
    private Duration elapsed = Duration.ZERO;
    private Duration elapsedAtLastStall = Duration.ZERO;
    private boolean hasFullWindow;

    DrainTimer(Plan plan, Duration timeout) {
        this.plan = plan;
        this.timeout = timeout;
    }

    void noteStall() {
        elapsedAtLastStall = elapsed;
    }

    /** Adds {@code interval}, and returns the state of the window that has {@code accruedQuiet}. */
    State advanceTime(Duration interval, Duration accruedQuiet) {
        // With all of its quiet, this agent only waits for a member whose window stalls have prolonged.
        if (accruedQuiet.compareTo(plan.getTotalQuiet()) < 0) {
            elapsed = elapsed.plus(interval);
        }
        hasFullWindow |= accruedQuiet.compareTo(plan.getQuietWindow()) >= 0;
        // No quiet accrues during the closing workflows.
        Duration extension = hasFullWindow
                ? plan.getQuietWindow().multipliedBy(CLOSING_WINDOW_COUNT).plus(plan.getProgressTimeout())
                : Duration.ZERO;
        Duration delay = elapsed.minus(accruedQuiet).minus(extension);
        if (delay.compareTo(elapsedAtLastStall.plus(timeout)) > 0) {
            return State.ENGINE_LATE;
        }
        return delay.compareTo(timeout.multipliedBy(MAX_TIMEOUT_COUNT)) > 0 ? State.LAB_UNSTABLE : State.IN_TIME;
    }
}
