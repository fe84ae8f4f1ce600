package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.time.Duration;

/** Kind E: a connection error during the completion write schedules a retry of the body in memory, and nothing cancels it. */
final class LateRetry extends SendThenRecord {
    private final Duration delay;

    LateRetry(HostContext context, Duration delay) {
        super(context);
        this.delay = delay;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        Workflow workflow = snapshot.workflow();
        Delivery delivery = runAndSend(workflow, stepIndex);
        long failureCount = context.store().getFailureCount();
        commitDelivery(snapshot.claim(), stepIndex, delivery);
        if (context.store().getFailureCount() > failureCount) {
            Thread.startVirtualThread(() -> {
                Threads.sleep(delay);
                runAndSend(workflow, stepIndex);
            });
        }
    }
}
