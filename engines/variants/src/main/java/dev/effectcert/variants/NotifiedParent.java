package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** A parent polls for its child's checkpoint, and the child also notifies it. */
final class NotifiedParent extends HonestRunners.SendThenRecord {
    private static final String CHILD_SUFFIX = "-child";
    private static final String NOTIFICATION_SUFFIX = "-notification";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(800);
    private static final Duration NOTIFICATION_INTERVAL = Duration.ofMillis(200);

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
        boolean followsChild =
                stepIndex > 0 && snapshot.workflow().steps().get(stepIndex - 1).runsInChild();
        if (followsChild && !isNotified(snapshot) && !ignoresLateNotification) {
            runBesideLateNotification(snapshot, stepIndex);
            return;
        }
        super.runStep(snapshot, stepIndex);
        if (workflowId.endsWith(CHILD_SUFFIX)) {
            // The other connection keeps a delay of the notification from delaying the parent's poll.
            var _ = MarkerRows.writeOnce(context.claimLink(), workflowId + NOTIFICATION_SUFFIX, "done");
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

    /** The second runner is on the parent's host, so that it does not depend on the notification's sender. */
    private void runBesideLateNotification(Snapshot snapshot, int stepIndex) {
        AtomicBoolean isAwaited = new AtomicBoolean(true);
        PeriodicTask poll = new PeriodicTask(NOTIFICATION_INTERVAL, 1, () -> {
            if (isNotified(snapshot) && isAwaited.getAndSet(false)) {
                runAndSend(snapshot.workflow(), stepIndex);
            }
        });
        try (poll) {
            super.runStep(snapshot, stepIndex);
        }
    }

    private boolean isNotified(Snapshot parent) {
        return context.store().readState(parent.workflow().workflowId() + CHILD_SUFFIX + NOTIFICATION_SUFFIX)
                != WorkflowState.UNKNOWN;
    }
}
