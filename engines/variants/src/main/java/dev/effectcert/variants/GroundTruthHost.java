package dev.effectcert.variants;

import dev.effectcert.protocol.Dispatch;
import dev.effectcert.protocol.RecurringSchedule;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.sdk.EngineHost;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Adds the starts, dispatches and reported completions to the log of a {@link GroundTruthGateway}. */
final class GroundTruthHost extends HostExtension.Decorator {
    private final Consumer<Record> log;

    record StartEntry(String event, String workflowId, List<String> stepTokens) {}

    record DispatchEntry(String event, String workflowId, String dispatchId) {}

    record CompletionEntry(String event, String workflowId, List<Integer> abandonedSteps) {}

    GroundTruthHost(EngineHost host, Consumer<Record> log) {
        super(host);
        this.log = log;
    }

    @Override
    public void startWorkflow(Workflow workflow) {
        logStart(workflow.workflowId(), workflow.steps());
        super.startWorkflow(workflow);
    }

    @Override
    public void createSchedule(RecurringSchedule schedule) {
        logStart(schedule.scheduleId(), schedule.steps());
        super.createSchedule(schedule);
    }

    private void logStart(String workflowId, List<Step> steps) {
        log.accept(new StartEntry(
                "start", workflowId, steps.stream().map(Step::stepToken).toList()));
    }

    @Override
    public void dispatchStep(Dispatch dispatch) {
        log.accept(new DispatchEntry("dispatch", dispatch.workflow().workflowId(), dispatch.dispatchId()));
        super.dispatchStep(dispatch);
    }

    @Override
    public Optional<WorkflowStatus> getWorkflowStatus(String workflowId) {
        Optional<WorkflowStatus> status = super.getWorkflowStatus(workflowId);
        status.filter(WorkflowStatus::completed)
                .ifPresent(completed ->
                        log.accept(new CompletionEntry("completion", workflowId, completed.abandonedSteps())));
        return status;
    }
}
