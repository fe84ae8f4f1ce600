package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.WorkflowRun;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.Optional;

/** A parent polls for its child's checkpoint, and the child also notifies it. */
final class NotifiedParent extends HonestRunners.SendThenRecord {
    private static final String CHILD_SUFFIX = "-child";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

    private final boolean ignoresLateNotification;

    /** Unless it {@code ignoresLateNotification}, one that follows the parent's own resumption starts a second runner. */
    NotifiedParent(HostContext context, boolean ignoresLateNotification) {
        super(context);
        this.ignoresLateNotification = ignoresLateNotification;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        String workflowId = snapshot.workflow().workflowId();
        Step step = snapshot.workflow().steps().get(stepIndex);
        if (step.runsInChild()) {
            commitDelivery(snapshot.claim(), stepIndex, awaitChild(step.createChild(workflowId + CHILD_SUFFIX)));
            return;
        }
        super.runStep(snapshot, stepIndex);
        if (workflowId.endsWith(CHILD_SUFFIX)) {
            notifyParent(workflowId.substring(0, workflowId.length() - CHILD_SUFFIX.length()));
        }
    }

    private Delivery awaitChild(Workflow child) {
        context.store().createWorkflow(child);
        while (true) {
            Optional<Delivery> delivery = context.store()
                    .readSnapshot(child.workflowId())
                    .map(stored -> stored.deliveries().get(0));
            // A prompt notification therefore precedes the resumption.
            Threads.sleep(POLL_INTERVAL);
            if (delivery.isPresent()) {
                return delivery.get();
            }
        }
    }

    /** It uses the other connection, so that its delay does not also delay the parent's poll. */
    private void notifyParent(String parentId) {
        context.claimLink().signalWorkflow(parentId, 0);
        context.claimLink()
                .readSnapshot(parentId)
                .filter(parent -> !ignoresLateNotification
                        && parent.state() == WorkflowState.LEASED
                        && parent.deliveries().size() > 1)
                .ifPresent(parent -> Thread.startVirtualThread(new WorkflowRun(parent, this)::runSteps));
    }
}
