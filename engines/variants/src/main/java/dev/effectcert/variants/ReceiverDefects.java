package dev.effectcert.variants;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.GatewayException;
import dev.effectcert.sdk.RetryableStatusException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;

/** Step runners that lose or repeat an effect only if the receiver refuses an attempt or closes its connection. */
final class ReceiverDefects {
    private ReceiverDefects() {}

    /** Sends {@code effect} until an attempt ends in anything but a timeout. */
    static void attemptUntilAnswered(HostContext context, Effect effect) throws IOException {
        for (Duration timeout = HostContext.ACK_TIMEOUT; ; timeout = HostContext.ACK_TIMEOUT.multipliedBy(2)) {
            try {
                context.gateway().attemptDelivery(effect, timeout);
                return;
            } catch (SocketTimeoutException _) {
                // The effect may not be stored.
            }
        }
    }

    static boolean hasStatus(Exception failure, int status) {
        return failure instanceof RetryableStatusException response && response.getStatusCode() == status;
    }

    /** Takes 429, like any client error, for a permanent rejection, and completes the step. */
    static final class RateLimitDropped extends StepRunner {
        RateLimitDropped(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            try {
                attemptUntilAnswered(context, createEffect(workflow, stepIndex, delivery));
            } catch (IOException | GatewayException e) {
                if (!hasStatus(e, 429)) {
                    super.sendDelivery(workflow, stepIndex, delivery);
                }
            }
        }
    }

    /** Retries after a timeout or an error status, but assumes that a request whose connection closed was applied. */
    static final class CloseTakenForAck extends StepRunner {
        CloseTakenForAck(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            try {
                attemptUntilAnswered(context, createEffect(workflow, stepIndex, delivery));
            } catch (IOException e) {
                if (hasStatus(e, 503) || hasStatus(e, 429)) {
                    super.sendDelivery(workflow, stepIndex, delivery);
                }
            }
        }
    }

    /** Assumes that a request whose connection closed was never received, and runs the body again. */
    static final class RerunAfterClose extends StepRunner {
        RerunAfterClose(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Delivery delivery = runBody(snapshot.workflow(), stepIndex);
            commitDelivery(snapshot.claim(), stepIndex, delivery);
            try {
                attemptUntilAnswered(context, createEffect(snapshot.workflow(), stepIndex, delivery));
            } catch (RetryableStatusException _) {
                sendDelivery(snapshot.workflow(), stepIndex, delivery);
            } catch (IOException _) {
                super.runStep(snapshot, stepIndex);
            }
        }
    }

    /** Keeps the error of a failed attempt although its retry was acknowledged, and so runs the body again. */
    static final class StaleError extends HonestRunners.SendThenRecord {
        StaleError(HostContext context) {
            super(context);
        }

        @Override
        public void runStep(Snapshot snapshot, int stepIndex) {
            Delivery delivery = runBody(snapshot.workflow(), stepIndex);
            try {
                context.gateway()
                        .attemptDelivery(
                                createEffect(snapshot.workflow(), stepIndex, delivery), HostContext.ACK_TIMEOUT);
                commitDelivery(snapshot.claim(), stepIndex, delivery);
            } catch (IOException _) {
                sendDelivery(snapshot.workflow(), stepIndex, delivery);
                super.runStep(snapshot, stepIndex);
            }
        }
    }

    /** Logs a delivery whose retries have run out, and continues. */
    static final class ExhaustedRetriesSkipped extends StepRunner {
        ExhaustedRetriesSkipped(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            try {
                super.sendDelivery(workflow, stepIndex, delivery);
            } catch (GatewayException e) {
                if (e.getCause() == null) {
                    throw e;
                }
                System.err.println("skipped " + getLogicalId(workflow, stepIndex) + ": " + e.getMessage());
            }
        }
    }

    /** A parallel branch does not inherit the retry policy for error statuses, and the join ignores its failure. */
    static final class BranchErrorIgnored extends StepRunner {
        BranchErrorIgnored(HostContext context) {
            super(context);
        }

        @Override
        protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
            try {
                attemptUntilAnswered(context, createEffect(workflow, stepIndex, delivery));
            } catch (IOException e) {
                if (!hasStatus(e, 503) || !hasSibling(workflow, stepIndex)) {
                    super.sendDelivery(workflow, stepIndex, delivery);
                }
            }
        }

        private static boolean hasSibling(Workflow workflow, int stepIndex) {
            List<Integer> dependencies = workflow.steps().get(stepIndex).dependsOn();
            return workflow.steps().stream()
                            .filter(step -> step.dependsOn().equals(dependencies))
                            .count()
                    > 1;
        }
    }
}
