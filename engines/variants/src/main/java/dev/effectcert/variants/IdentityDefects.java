package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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

    /** Starts a slow body a second time with the same ids, and sends both effects once both have ended. They look like one and its retry. */
    static final class HedgedBody extends HonestRunners.SendThenRecord {
        private static final Duration HEDGING_DELAY = Duration.ofSeconds(1);

        private final InheritableThreadLocal<String> executionId = new InheritableThreadLocal<>();

        HedgedBody(HostContext context) {
            super(context);
            ((GroundTruthGateway) context.gateway())
                    .setExecutionIdFactory(_ -> Objects.requireNonNull(executionId.get()));
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            executionId.set(UUID.randomUUID().toString());
            CompletableFuture<Delivery> first = CompletableFuture.supplyAsync(
                    () -> runBody(snapshot.workflow(), stepIndex), Thread::startVirtualThread);
            boolean isSlow = first.thenApply(_ -> false)
                    .completeOnTimeout(true, HEDGING_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (isSlow) {
                Delivery second = runBody(snapshot.workflow(), stepIndex);
                var _ = first.join();
                sendDelivery(snapshot.workflow(), stepIndex, second);
            }
            sendDelivery(snapshot.workflow(), stepIndex, first.join());
            commitDelivery(snapshot.claim(), stepIndex, first.join());
        }

        @Override
        protected Delivery runBody(Workflow workflow, int stepIndex) {
            String id = super.runBody(workflow, stepIndex).executionId();
            return new Delivery(id, id);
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
