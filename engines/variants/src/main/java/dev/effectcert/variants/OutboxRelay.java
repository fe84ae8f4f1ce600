package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.sdk.Threads;
import java.time.Duration;

/**
 * Marks each delivery as sent in the store, and resends it while that write fails, as the relay of a transactional outbox does.
 * The workflow does not wait for the relay.
 */
final class OutboxRelay extends StepRunner {
    private static final Duration RESEND_INTERVAL = Duration.ofMillis(300);

    private final boolean ignoresLateMark;

    /** It is a defect if the relay {@code ignoresLateMark}: after one error it resends without end. */
    OutboxRelay(HostContext context, boolean ignoresLateMark) {
        super(context);
        this.ignoresLateMark = ignoresLateMark;
    }

    @Override
    protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
        super.sendDelivery(workflow, stepIndex, delivery);
        long errorCount = context.store().getErrorReplyCount();
        // The store has no outbox table, so a write that changes nothing stands for the mark. Its client retries it.
        Thread mark = Thread.startVirtualThread(() -> context.store().deleteSchedule(workflow.workflowId()));
        while (mark.isAlive() && context.store().getErrorReplyCount() == errorCount) {
            Threads.sleep(Duration.ofMillis(5));
        }
        if (context.store().getErrorReplyCount() > errorCount) {
            Thread.startVirtualThread(() -> {
                while (mark.isAlive() || ignoresLateMark) {
                    super.sendDelivery(workflow, stepIndex, delivery);
                    Threads.sleep(RESEND_INTERVAL);
                }
            });
        }
    }
}
