package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Kind H: one retry timer of the whole run is never cancelled, and runs the last step of a completed load workflow. The
 * timer is a workflow in the store, so no crash of a host prevents the repeat.
 */
final class RareRerun extends SendThenRecord {
    private static final String TIMER_ID = "retry-timer";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration DELAY_AFTER_COMPLETION = Duration.ofSeconds(1);

    private final AtomicBoolean isTimerCreated = new AtomicBoolean();

    RareRerun(HostContext context) {
        super(context);
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        Workflow workflow = snapshot.workflow();
        if (workflow.workflowId().equals(TIMER_ID)) {
            rerunLastStep(workflow.steps().getFirst().payload());
            return;
        }
        super.runStep(snapshot, stepIndex);
        if (stepIndex >= DeliveryDefects.LOAD_STEP_INDEX
                && stepIndex == workflow.steps().size() - 1
                && !isTimerCreated.getAndSet(true)) {
            // The store keeps the first definition of an id, and some host claims it when its lease expires.
            Step timerStep = new Step(TIMER_ID, workflow.workflowId(), List.of(), false);
            context.store().createWorkflow(new Workflow(TIMER_ID, false, List.of(timerStep)));
        }
    }

    private void rerunLastStep(String workflowId) {
        while (context.store().readState(workflowId) != WorkflowState.COMPLETED) {
            Threads.sleep(POLL_INTERVAL);
        }
        Threads.sleep(DELAY_AFTER_COMPLETION);
        Workflow workflow =
                context.store().readSnapshot(workflowId).orElseThrow().workflow();
        runAndSend(workflow, workflow.steps().size() - 1);
    }
}
