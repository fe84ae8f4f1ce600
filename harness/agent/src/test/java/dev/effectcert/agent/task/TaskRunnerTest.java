package dev.effectcert.agent.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskRunnerTest {
    private static final TaskId ID = new TaskId("run", 1);
    private static final TaskStatus ACTIVE = new TaskStatus(ID, TaskStatus.Stage.ACTIVE, 0, 0, List.of());

    private final TaskRunner runner =
            new TaskRunner(7, () -> new AgentCapacity(1, 1, 1, 1), _ -> (TaskDeployment) Proxy.newProxyInstance(
                    TaskDeployment.class.getClassLoader(),
                    new Class<?>[] {TaskDeployment.class},
                    (_, method, _) -> method.getName().equals("getStatus") ? ACTIVE : null));

    @ParameterizedTest
    @CsvSource({
        "ab, WORK, abc, WORK, ACTIVE",
        "ab, PREPARE, ab, DRAIN, ACTIVE",
        "ab, WORK, a, WORK, FAILED",
        "ab, WORK, ac, WORK, FAILED",
        "ab, DRAIN, ab, WORK, FAILED",
        "ab, SEAL, ab, DRAIN, FAILED"
    })
    void shouldFailATaskOnlyIfALaterEpochTakesBackAnOrder(
            String firstItems,
            TaskOrder.Goal firstGoal,
            String laterItems,
            TaskOrder.Goal laterGoal,
            TaskStatus.Stage expectedStage) {
        applyOrder(1, firstItems, firstGoal);

        assertThat(applyOrder(2, laterItems, laterGoal).stage()).isEqualTo(expectedStage);
    }

    /** Each character of {@code itemIds} is one item. */
    private TaskStatus applyOrder(long epoch, String itemIds, TaskOrder.Goal goal) {
        List<WorkItem> items = itemIds.chars()
                .mapToObj(id -> new WorkItem(Character.toString(id), 0))
                .toList();
        TaskOrder order = new TaskOrder(ID, List.of(new TaskMember("agent", 7)), false, 0, items, 0, false, goal);
        return runner.applyRequest(new SyncRequest(epoch, 1, List.of(order)))
                .orElseThrow()
                .statuses()
                .getFirst();
    }
}
