package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.host.StepRunner;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Kind E: only a graceful stop clears the host's local outbox, and a crashed host runs its entry again, late. */
final class LateRedelivery extends StepRunner implements HostExtension {
    private final Duration delay;
    private final Path outbox;
    private final AtomicBoolean isOutboxWritten = new AtomicBoolean();

    record OutboxEntry(Workflow workflow, int stepIndex) {}

    LateRedelivery(HostContext context, Duration delay) {
        super(context);
        this.delay = delay;
        outbox = context.environment().getDataDirectory().resolve("outbox.json");
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        outbox.toFile().deleteOnExit();
        if (Files.exists(outbox)) {
            OutboxEntry entry = JsonFiles.readValue(outbox, OutboxEntry.class);
            Thread.startVirtualThread(() -> {
                Threads.sleep(delay);
                sendDelivery(entry.workflow(), entry.stepIndex(), runBody(entry.workflow(), entry.stepIndex()));
            });
        }
        return host;
    }

    @Override
    protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
        if (!isOutboxWritten.getAndSet(true)) {
            JsonFiles.writeValue(outbox, new OutboxEntry(workflow, stepIndex));
        }
        super.sendDelivery(workflow, stepIndex, delivery);
    }
}
