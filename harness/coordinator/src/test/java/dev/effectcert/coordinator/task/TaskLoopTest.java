package dev.effectcert.coordinator.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.SyncReply;
import dev.effectcert.agent.api.task.SyncRequest;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.evidence.StreamSeal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Any subset of one step's records may be stored, so none may depend on another. */
class TaskLoopTest {
    private static final ScheduledRun RUN = createRun("run-1", Instant.EPOCH);

    private final List<TaskPorts.Records> writes = new ArrayList<>();
    private final TaskLoop loop =
            new TaskLoop(1, new TaskPorts.Records(List.of(), List.of()), Duration.ofHours(1), new OneAgentPorts());
    private Runnable nextStep;
    private long nowNs;
    private final List<SyncRequest> requests = new ArrayList<>();
    private CompletableFuture<?> nextWrite = CompletableFuture.completedFuture(true);
    private List<TaskStatus> statuses = List.of();

    @Test
    void shouldStoreARunBeforeItsFirstTask() {
        startLoop();

        loop.submitRun(RUN, 0);
        runSteps();

        assertThat(writes).extracting(TaskPorts.Records::runs).containsExactly(List.of(RUN), List.of());
        assertThat(listWrittenStates()).containsExactly(List.of(), List.of(TaskRecord.State.WORKING));
    }

    @Test
    void shouldStoreTheEndOfALeaseBeforeItReusesTheMachine() {
        startLoop();
        loop.submitRun(RUN, 0);
        loop.submitRun(createRun("run-2", Instant.MAX), 0);
        runSteps();
        writes.clear();

        // The first run's task makes no progress.
        runSteps();

        assertThat(listWrittenStates())
                .startsWith(List.of(TaskRecord.State.FENCING), List.of(TaskRecord.State.WORKING));
    }

    @Test
    void shouldNumberTasksFromTheRangeOfTheExecution() {
        startLoop();
        loop.submitRun(RUN, 100);
        runSteps();

        assertThat(writes.getLast().tasks())
                .extracting(task -> task.id().number())
                .containsExactly(100);
    }

    @Test
    void shouldAdvanceOnlyThePhasesOfMainWorkWhileAWriteIsPending() {
        startLoop();
        loop.submitRun(RUN, 0);
        runSteps();
        SyncRequest stored = requests.getLast();
        TaskOrder order = stored.orders().getFirst();
        nextWrite = new CompletableFuture<>();
        var _ = loop.updateRun(RUN.runId(), run -> run.withAbort("cancelled"));
        statuses = List.of(new TaskStatus(order.id(), TaskStatus.Stage.ACTIVE, 1, 0, List.of()));

        runSteps();

        assertThat(order.phaseLimit()).isEqualTo(1);
        assertThat(requests.getLast())
                .isEqualTo(new SyncRequest(1, stored.sequence(), List.of(order.withPhaseLimit(2))));
    }

    private static ScheduledRun createRun(String runId, Instant submittedAt) {
        return new ScheduledRun(
                runId,
                "red",
                submittedAt,
                List.of(new WorkItem("main", 1)),
                List.of(1),
                ScheduledRun.LoadPolicy.EXCLUSIVE,
                TaskLoop.STEP_INTERVAL.multipliedBy(4));
    }

    private void startLoop() {
        loop.addAgent("agent-0");
        var _ = loop.startLoop();
    }

    private void runSteps() {
        IntStream.range(0, 4).forEach(_ -> nextStep.run());
    }

    private List<List<TaskRecord.State>> listWrittenStates() {
        return writes.stream()
                .map(write -> write.tasks().stream().map(TaskRecord::state).toList())
                .toList();
    }

    private final class OneAgentPorts implements TaskPorts {
        @Override
        public long getNanoTime() {
            return nowNs;
        }

        @Override
        public void scheduleStep(Duration delay, Runnable step) {
            nowNs += delay.toNanos();
            nextStep = step;
        }

        @Override
        public CompletableFuture<?> storeRecords(Records records) {
            if (!records.runs().isEmpty() || !records.tasks().isEmpty()) {
                writes.add(records);
            }
            return nextWrite;
        }

        @Override
        public CompletableFuture<SyncReply> syncAgent(String agent, SyncRequest request) {
            requests.add(request);
            return CompletableFuture.completedFuture(
                    new SyncReply(request.sequence(), 1, new AgentCapacity(1, 4), statuses));
        }

        @Override
        public CompletableFuture<List<StreamSeal>> fenceStreams(TaskRecord task) {
            return new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<List<WorkResult>> judgeTask(TaskRecord task) {
            return new CompletableFuture<>();
        }
    }
}
