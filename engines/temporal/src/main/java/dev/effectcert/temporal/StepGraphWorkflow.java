package dev.effectcert.temporal;

import static io.temporal.workflow.Workflow.await;
import static io.temporal.workflow.Workflow.newTimer;
import static io.temporal.workflow.Workflow.newUntypedActivityStub;
import static io.temporal.workflow.Workflow.newUntypedChildWorkflowStub;
import static io.temporal.workflow.Workflow.registerListener;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import io.temporal.activity.ActivityOptions;
import io.temporal.common.RetryOptions;
import io.temporal.common.converter.EncodedValues;
import io.temporal.workflow.Async;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.DynamicSignalHandler;
import io.temporal.workflow.DynamicWorkflow;
import io.temporal.workflow.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Schedules each step of the {@link Workflow} in its argument as an activity, once its dependencies are complete. */
public final class StepGraphWorkflow implements DynamicWorkflow {
    static final String TYPE = "step-graph";

    /** The task queue that every host polls continuously. */
    static final String SHARED_QUEUE = "shared";

    /** The manifest's {@code takeoverTimeout}. */
    private static final Duration START_TO_CLOSE_TIMEOUT = Duration.ofSeconds(6);
    /** The default backoff grows to 100 s, which would need as long a {@code redeliveryHorizon}. */
    private static final RetryOptions RETRY_OPTIONS = RetryOptions.newBuilder()
            .setInitialInterval(Duration.ofSeconds(1))
            .setBackoffCoefficient(1)
            .build();

    private final Set<Integer> signaledSteps = new HashSet<>();

    /** Returns the task queue that only dispatches poll. It contains {@code workflowId}, so a poll names the step. */
    static String formatDispatchQueue(String workflowId) {
        return "dispatch-" + workflowId;
    }

    @Override
    public @Nullable Object execute(EncodedValues arguments) {
        registerListener((DynamicSignalHandler) (_, values) -> signaledSteps.add(values.get(0, Integer.class)));
        Workflow workflow = arguments.get(0, Workflow.class);
        List<Promise<Void>> completions = new ArrayList<>();
        for (Step step : workflow.steps()) {
            int index = completions.size();
            String taskQueue =
                    workflow.awaitsDispatch() && index == 0 ? formatDispatchQueue(workflow.workflowId()) : SHARED_QUEUE;
            Promise<Void> readiness = Promise.allOf(
                    step.dependsOn().stream().map(completions::get).toList());
            if (step.delayMs() > 0) {
                readiness = readiness.thenCompose(_ -> newTimer(Duration.ofMillis(step.delayMs())));
            }
            if (step.awaitsSignal()) {
                readiness = Promise.allOf(readiness, Async.procedure(() -> await(() -> signaledSteps.contains(index))));
            }
            completions.add(readiness.thenCompose(_ -> step.runsInChild()
                    ? startChild(step.createChild(workflow.workflowId() + "-child-" + index))
                    : scheduleActivity(step, taskQueue)));
        }
        return Promise.allOf(completions).get();
    }

    private static Promise<Void> startChild(Workflow child) {
        ChildWorkflowOptions options = ChildWorkflowOptions.newBuilder()
                .setWorkflowId(child.workflowId())
                .setTaskQueue(SHARED_QUEUE)
                .setWorkflowTaskTimeout(TemporalHost.WORKFLOW_TASK_TIMEOUT)
                .build();
        return newUntypedChildWorkflowStub(TYPE, options).executeAsync(Void.class, child);
    }

    static Promise<Void> scheduleActivity(Step step, String taskQueue) {
        ActivityOptions options = ActivityOptions.newBuilder()
                .setTaskQueue(taskQueue)
                .setStartToCloseTimeout(START_TO_CLOSE_TIMEOUT)
                .setRetryOptions(RETRY_OPTIONS)
                .build();
        return newUntypedActivityStub(options).executeAsync("step", Void.class, step);
    }
}
