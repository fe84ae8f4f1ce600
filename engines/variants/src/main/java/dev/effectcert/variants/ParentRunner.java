package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.UUID;

/** Stores a child workflow for a step, which any host's poll then claims, and waits for its completion. */
final class ParentRunner extends StepRunner {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

    private final boolean derivesChildId;

    /** Unless it {@code derivesChildId}, the id is random and only in memory, so a recovered parent starts a second child. */
    ParentRunner(HostContext context, boolean derivesChildId) {
        super(context);
        this.derivesChildId = derivesChildId;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        Step step = snapshot.workflow().steps().get(stepIndex);
        if (!step.runsInChild()) {
            super.runStep(snapshot, stepIndex);
            return;
        }
        Workflow child = step.createChild(snapshot.workflow().workflowId() + "-child-"
                + (derivesChildId ? Integer.toString(stepIndex) : UUID.randomUUID()));
        context.store().createWorkflow(child);
        while (context.store().readState(child.workflowId()) != WorkflowState.COMPLETED) {
            Threads.sleep(POLL_INTERVAL);
        }
    }
}
