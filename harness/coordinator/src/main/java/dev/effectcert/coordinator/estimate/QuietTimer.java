package dev.effectcert.coordinator.estimate;

import static dev.effectcert.coordinator.task.JobDurations.toSeconds;

import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.plan.Plan;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the last quiet window. Long polls extend its part after the closing workflow to a second window, which the main task
 * shows before the cells do. Times are in seconds. Not thread-safe.
 */
final class QuietTimer {
    /** The closing workflow and the seal. */
    private static final double SEAL_SECONDS = 3;

    private final double plannedSeconds;
    private final double extendedSeconds;
    private double mainWorkEndTime = Double.NaN;
    private double lastWindowStartTime = Double.NaN;
    private boolean isExtended;

    QuietTimer(Plan plan) {
        plannedSeconds = toSeconds(plan.getTotalQuiet());
        extendedSeconds = 2 * toSeconds(plan.getQuietWindow());
    }

    /** {@code quietRemaining} is by the planned duration, and null outside the quiet phase. */
    void observeTasks(List<TaskRecord> tasks, @Nullable Duration quietRemaining, double now) {
        boolean isMainQuiet =
                tasks.stream().anyMatch(task -> task.hasMainWork() && task.state() == TaskRecord.State.DRAINING);
        if (!isMainQuiet || Double.isNaN(mainWorkEndTime)) {
            mainWorkEndTime = isMainQuiet ? now : Double.NaN;
        }
        isExtended |= now - mainWorkEndTime > plannedSeconds + SEAL_SECONDS;
        double accrued = quietRemaining == null ? 0 : plannedSeconds - toSeconds(quietRemaining);
        // The accrued time stands still during a long poll, but never in the first window.
        if (accrued < extendedSeconds / 2 || Double.isNaN(lastWindowStartTime)) {
            lastWindowStartTime = now - accrued;
        }
    }

    /** Returns whether every task has begun its quiet window. */
    boolean hasBegun(double now) {
        return now > lastWindowStartTime;
    }

    double estimateRest(double now) {
        return Math.max(0, (isExtended ? extendedSeconds : plannedSeconds) - (now - lastWindowStartTime));
    }
}
