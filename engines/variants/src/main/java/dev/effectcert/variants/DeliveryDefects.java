package dev.effectcert.variants;

import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Step runners that send too often or not at all. */
final class DeliveryDefects {
    /** Races and scenarios use only the first few steps of a workflow. */
    static final int LOAD_STEP_INDEX = 6;

    private DeliveryDefects() {}

    /** Kind E: the host's first delivery never leaves its outbox. */
    static final class EndlessRedelivery extends StepRunner {
        private static final Duration RESEND_INTERVAL = Duration.ofMillis(500);

        private final AtomicBoolean hasSent = new AtomicBoolean();

        EndlessRedelivery(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            super.sendDelivery(workflow, stepIndex, delivery);
            if (!hasSent.getAndSet(true)) {
                var _ = new PeriodicTask(RESEND_INTERVAL, 1, () -> super.sendDelivery(workflow, stepIndex, delivery));
            }
        }
    }

    /** Completes one step of each long workflow without sending its effect. */
    static final class LostEffect extends StepRunner {
        LostEffect(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            if (stepIndex != LOAD_STEP_INDEX) {
                super.sendDelivery(workflow, stepIndex, delivery);
            }
        }
    }

    /** A successor treats a committed delivery as sent, so a crash between the commit and the send loses it. */
    static final class AssumedDelivered extends StepRunner {
        AssumedDelivered(HostContext context) {
            super(context);
        }

        @Override
        public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {}
    }

    /** Takes a step whose payload equals that of the previous step for a duplicate, and drops its effect. */
    static final class PayloadDeduplication extends StepRunner {
        PayloadDeduplication(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            List<Step> steps = workflow.steps();
            if (stepIndex == 0
                    || !steps.get(stepIndex)
                            .payload()
                            .equals(steps.get(stepIndex - 1).payload())) {
                super.sendDelivery(workflow, stepIndex, delivery);
            }
        }
    }

    /** Delivers one unraced step of the whole run twice. A successor resends both, so no crash prevents the repeat. */
    static final class RareDuplicate extends StepRunner {
        private static final String SELECTION_ROW = "rare-duplicate";
        private volatile String selectedWorkflowId = "";

        RareDuplicate(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            super.sendDelivery(workflow, stepIndex, delivery);
            if (stepIndex == LOAD_STEP_INDEX && isSelected(workflow.workflowId())) {
                Delivery repeat = new Delivery(delivery.deliveryId() + "-repeat", delivery.executionId() + "-repeat");
                super.sendDelivery(workflow, stepIndex, repeat);
            }
        }

        private boolean isSelected(String workflowId) {
            if (selectedWorkflowId.isEmpty()) {
                MarkerRows.writeOnce(context.store(), SELECTION_ROW, workflowId);
                selectedWorkflowId =
                        MarkerRows.readValue(context.store(), SELECTION_ROW).orElseThrow();
            }
            return selectedWorkflowId.equals(workflowId);
        }
    }
}
