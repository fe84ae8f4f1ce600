package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import java.io.IOException;
import java.util.UUID;

/** Step runners that mint an id at the wrong scope. */
final class IdentityDefects {
    private IdentityDefects() {}

    /** Kind A: the logical id names the executor. */
    static final class PerExecutorId extends StepRunner {
        PerExecutorId(HostContext context) {
            super(context);
        }

        @Override
        public String getLogicalId(Workflow workflow, int stepIndex) {
            return super.getLogicalId(workflow, stepIndex) + "@"
                    + context.environment().getHostId() + "."
                    + Thread.currentThread().threadId();
        }
    }

    /** All steps of a workflow have the same logical id. */
    static final class SharedLogicalId extends StepRunner {
        SharedLogicalId(HostContext context) {
            super(context);
        }

        @Override
        public String getLogicalId(Workflow workflow, int stepIndex) {
            return workflow.workflowId();
        }
    }

    /** All steps of a workflow have the same delivery id. */
    static final class SharedDeliveryId extends StepRunner {
        SharedDeliveryId(HostContext context) {
            super(context);
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            return new Delivery(
                    workflow.workflowId(), super.runBody(workflow, stepIndex).executionId());
        }
    }

    /** An adapter's mistake: both ids derive from the step, so a second execution looks like a retry of the first. */
    static final class DerivedExecutionId extends HonestRunners.SendThenRecord {
        DerivedExecutionId(HostContext context) {
            super(context);
            ((GroundTruthGateway) context.gateway()).setExecutionIdFactory(step -> "execution-" + step.stepToken());
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            return new Delivery(
                    getLogicalId(workflow, stepIndex),
                    super.runBody(workflow, stepIndex).executionId());
        }
    }

    /** Kind E: the retry after a missing ack has a new delivery id. */
    static final class NewIdOnRetry extends StepRunner {
        NewIdOnRetry(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            try {
                context.gateway().attemptDelivery(createEffect(workflow, stepIndex, delivery), HostContext.ACK_TIMEOUT);
            } catch (IOException _) {
                super.sendDelivery(
                        workflow, stepIndex, new Delivery(UUID.randomUUID().toString(), delivery.executionId()));
            }
        }
    }
}
