package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.Progress;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskDriverTest {
    private static final TaskId ID = new TaskId("run-1", 0);
    private static final TaskRecord TASK = new TaskRecord(
                    ID,
                    List.of(new TaskMember("a", 1), new TaskMember("b", 1)),
                    TaskRecord.State.DRAINING,
                    List.of(),
                    List.of())
            .withItem(new WorkItem("main", 2));

    private final TaskDriver driver = new TaskDriver(0, Duration.ofSeconds(1));

    /** Such a member may have held its requests since the aborted round, while the other one had activity. */
    @Test
    void shouldStoreEveryFieldOfAReport() {
        WorkItem item = new WorkItem("cell", 0);
        TaskRecord cell = new TaskRecord(
                        ID, List.of(new TaskMember("agent", 1)), TaskRecord.State.WORKING, List.of(), List.of())
                .withItem(item);
        WorkReport report = new WorkReport(true, true, List.of(item), true);
        driver.acceptStatus(0, new TaskStatus(ID, TaskStatus.Stage.ACTIVE, 0, 0, List.of(report)), 1, 0);

        assertThat(driver.advanceTask(cell, 2, 0, Duration.ofMinutes(1)).attempts())
                .singleElement()
                .returns(report, TaskRecord.Attempt::report);
    }

    @Test
    void shouldTakeTheAccrualOfQuietForProgress() {
        Duration timeout = Duration.ofSeconds(10);
        for (int second = 1; second <= 30; second++) {
            TaskStatus status = new TaskStatus(
                    ID,
                    TaskStatus.Stage.ACTIVE,
                    0,
                    0,
                    List.of(),
                    new Progress.Counts(0, 0, 0, 0, 0),
                    Duration.ofSeconds(Math.min(second, 19)),
                    null);
            long nowNs = Duration.ofSeconds(second).toNanos();
            driver.acceptStatus(0, status, second, nowNs);

            assertThat(driver.advanceTask(TASK, second, nowNs, timeout).failure() != null)
                    .isEqualTo(second == 30);
        }
    }

    @Test
    void shouldStoreTheLastFollowUpsOfACellBeforeItsQuietWindowEnds() {
        WorkItem first = new WorkItem("first", 0);
        WorkItem rerun = new WorkItem("rerun", 0);
        WorkReport report = new WorkReport(false, false, List.of(first));
        TaskRecord cell = new TaskRecord(
                ID,
                List.of(new TaskMember("agent", 1)),
                TaskRecord.State.DRAINING,
                List.of(new TaskRecord.Attempt(new WorkItem("cell", 0), report, null)),
                List.of());
        List<WorkReport> reports = List.of(report.withoutFollowUps(), new WorkReport(false, true, List.of(rerun)));
        driver.acceptStatus(0, new TaskStatus(ID, TaskStatus.Stage.ACTIVE, 0, 0, reports), 1, 0);

        TaskRecord next = driver.advanceTask(cell, 2, 0, Duration.ofMinutes(1));

        assertThat(next.attempts())
                .singleElement()
                .returns(new WorkReport(false, false, List.of(first, rerun)), TaskRecord.Attempt::report);
        assertThat(driver.advanceTask(next, 3, 0, Duration.ofMinutes(1))).isEqualTo(next);
    }

    @Test
    void shouldNotStartARoundFromAReplyThatPrecedesTheLastAbort() {
        acceptStatus(0, 1, TaskStatus.Stage.QUIET, 5);
        acceptStatus(1, 1, TaskStatus.Stage.QUIET, 5);
        assertThat(advanceTask(3)).isEqualTo(TaskOrder.Goal.PREPARE);
        acceptStatus(1, 3, TaskStatus.Stage.ACTIVE, 6);
        assertThat(advanceTask(4)).isEqualTo(TaskOrder.Goal.DRAIN);

        acceptStatus(0, 2, TaskStatus.Stage.QUIET, 5);
        acceptStatus(1, 50, TaskStatus.Stage.QUIET, 6);
        assertThat(advanceTask(51)).isEqualTo(TaskOrder.Goal.DRAIN);

        acceptStatus(0, 51, TaskStatus.Stage.QUIET, 5);
        assertThat(advanceTask(52)).isEqualTo(TaskOrder.Goal.PREPARE);
    }

    @Test
    void shouldAbortIfAMemberHadActivityAndANewWindowBeforeItPrepared() {
        acceptStatus(0, 1, TaskStatus.Stage.QUIET, 5);
        acceptStatus(1, 1, TaskStatus.Stage.QUIET, 5);
        assertThat(advanceTask(2)).isEqualTo(TaskOrder.Goal.PREPARE);

        acceptStatus(0, 2, TaskStatus.Stage.PREPARED, 5);
        acceptStatus(1, 50, TaskStatus.Stage.PREPARED, 6);

        assertThat(advanceTask(51)).isEqualTo(TaskOrder.Goal.DRAIN);
    }

    @Test
    void shouldEndATaskThatCannotCloseItsStreams() {
        TaskRecord sealing = TASK.withState(TaskRecord.State.SEALING);
        Duration stallTimeout = Duration.ofHours(1);

        assertThat(driver.advanceTask(sealing, 1, 1_000_000_000, stallTimeout)).isEqualTo(sealing);
        assertThat(driver.advanceTask(sealing, 2, 1_000_000_001, stallTimeout)
                        .failure()
                        .message())
                .contains("did not close its streams");
    }

    @Test
    void shouldFenceAnAbortedTaskOnlyOnceEveryMemberHasSealed() {
        acceptStatus(0, 1, TaskStatus.Stage.ACTIVE, 5);
        acceptStatus(1, 1, TaskStatus.Stage.ACTIVE, 5);
        driver.abortIfQuiet(TASK, Duration.ofSeconds(1));
        assertThat(advanceTask(2)).isEqualTo(TaskOrder.Goal.DRAIN);

        driver.abortIfQuiet(TASK, Duration.ZERO);
        acceptStatus(0, 2, TaskStatus.Stage.SEALED, 5);
        assertThat(advanceTask(3)).isEqualTo(TaskOrder.Goal.ABORT);

        acceptStatus(1, 3, TaskStatus.Stage.SEALED, 5);
        assertThat(driver.advanceTask(TASK, 4, 0, Duration.ofMinutes(1)).state())
                .isEqualTo(TaskRecord.State.FENCING);
    }

    @Test
    void shouldFinishTheAbortThatAPredecessorBegan() {
        acceptStatus(0, 1, TaskStatus.Stage.SEALED, 5);
        driver.abortIfQuiet(TASK, Duration.ofSeconds(1));

        assertThat(advanceTask(2)).isEqualTo(TaskOrder.Goal.ABORT);
    }

    private void acceptStatus(int memberIndex, long sequence, TaskStatus.Stage stage, long activityCount) {
        driver.acceptStatus(memberIndex, new TaskStatus(ID, stage, 0, activityCount, List.of()), sequence, 0);
    }

    private TaskOrder.Goal advanceTask(long sequence) {
        return driver.createOrder(driver.advanceTask(TASK, sequence, 0, Duration.ofMinutes(1)), 0, false)
                .goal();
    }
}
