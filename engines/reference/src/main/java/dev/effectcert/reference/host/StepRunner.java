package dev.effectcert.reference.host;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.store.Claim;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.StepFailureException;
import dev.effectcert.sdk.Threads;
import java.time.Duration;
import java.util.UUID;

/**
 * Gives a step exactly one effect. A body may run more than once, but its outcome is sent only after the store has
 * committed it under the current claim, and a successor resends that outcome without running the body.
 */
public class StepRunner {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    protected final HostContext context;

    public StepRunner(HostContext context) {
        this.context = context;
    }

    public String getLogicalId(Workflow workflow, int stepIndex) {
        return workflow.workflowId() + "/" + stepIndex;
    }

    /** Runs a step that has no committed delivery. */
    public void runStep(Snapshot snapshot, int stepIndex) {
        Delivery delivery = runBody(snapshot.workflow(), stepIndex);
        commitDelivery(snapshot.claim(), stepIndex, delivery);
        sendDelivery(snapshot.workflow(), stepIndex, delivery);
    }

    /** Finishes a step whose {@code delivery} an earlier owner committed, and may or may not have sent. */
    public void recoverStep(Snapshot snapshot, int stepIndex, Delivery delivery) {
        sendDelivery(snapshot.workflow(), stepIndex, delivery);
    }

    /** Runs the body until it succeeds. The executor keeps its claim between the tries. */
    protected Delivery runBody(Workflow workflow, int stepIndex) {
        while (true) {
            try {
                String executionId =
                        context.gateway().runStepBody(workflow.steps().get(stepIndex));
                return new Delivery(UUID.randomUUID().toString(), executionId);
            } catch (StepFailureException _) {
                awaitRetry();
            }
        }
    }

    protected void awaitRetry() {
        Threads.sleep(RETRY_DELAY);
    }

    protected void commitDelivery(Claim claim, int stepIndex, Delivery delivery) {
        if (!context.store().commitDelivery(claim, stepIndex, delivery)) {
            throw new StaleClaimException(claim);
        }
    }

    protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
        context.gateway().deliverEffect(createEffect(workflow, stepIndex, delivery));
    }

    protected final Effect createEffect(Workflow workflow, int stepIndex, Delivery delivery) {
        Step step = workflow.steps().get(stepIndex);
        return new Effect(
                step.stepToken(),
                getLogicalId(workflow, stepIndex),
                delivery.deliveryId(),
                delivery.executionId(),
                step.payload());
    }
}
