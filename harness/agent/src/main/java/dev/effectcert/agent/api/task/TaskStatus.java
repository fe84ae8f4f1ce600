package dev.effectcert.agent.api.task;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one member of a task.
 *
 * @param phaseCount the finished phases of main work
 * @param activityCount grows with all work, and with everything that restarts the quiet window
 * @param reports one for each item that has ended, in the order of the items; and a last one if the member has found, after those, that other tasks must rerun some
 * @param failure present exactly in {@link Stage#FAILED}
 */
public record TaskStatus(
        TaskId id,
        Stage stage,
        int phaseCount,
        long activityCount,
        List<WorkReport> reports,
        Progress.Counts counts,
        Duration quietAccrued,
        Progress.@Nullable Failure failure) {
    /** Creates a status with nothing to display. */
    public TaskStatus(TaskId id, Stage stage, int phaseCount, long activityCount, List<WorkReport> reports) {
        this(
                id,
                stage,
                phaseCount,
                activityCount,
                reports,
                new Progress.Counts(0, 0, 0, 0, 0),
                Duration.ZERO,
                stage == Stage.FAILED ? new Progress.Failure(Progress.Failure.Kind.HARNESS, "the task failed") : null);
    }

    /** Creates the status of a task that the harness could not run. */
    public static TaskStatus createFailed(TaskId id, String cause) {
        return new TaskStatus(
                id,
                Stage.FAILED,
                0,
                0,
                List.of(),
                new Progress.Counts(0, 0, 0, 0, 0),
                Duration.ZERO,
                new Progress.Failure(Progress.Failure.Kind.HARNESS, cause));
    }

    /** Leaves out the follow-ups of the first {@code count} reports. */
    public TaskStatus omitFollowUps(int count) {
        List<WorkReport> shortReports = IntStream.range(0, reports.size())
                .mapToObj(index -> index < count ? reports.get(index).withoutFollowUps() : reports.get(index))
                .toList();
        return new TaskStatus(id, stage, phaseCount, activityCount, shortReports, counts, quietAccrued, failure);
    }

    public enum Stage {
        ACTIVE,
        /** A whole quiet window has accrued. */
        QUIET,
        /** The gateway holds all requests until the seal is committed or aborted. */
        PREPARED,
        SEALED,
        /** The harness has failed on this agent, or the engine did not start or exceeded a limit. */
        FAILED
    }
}
