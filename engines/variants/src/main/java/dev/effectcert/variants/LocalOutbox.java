package dev.effectcert.variants;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.reference.store.StoreServer;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.Threads;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Effectively-once: a host saves each delivery in its data directory until the ack, and its next incarnation sends what
 * a crash left there, possibly for the first time and after a successor's own delivery.
 */
final class LocalOutbox extends SendThenRecord implements HostExtension {
    /** Most of a step's time, so that a crash under load finds deliveries that are saved but not sent. */
    private static final Duration RELAY_DELAY = Duration.ofMillis(20);

    private static final Duration REPLAY_DELAY = StoreServer.LEASE_DURATION;

    private final Path directory;

    LocalOutbox(HostContext context) {
        super(context);
        directory = context.environment().getDataDirectory();
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        for (Path file : JsonFiles.listFiles(directory)) {
            Thread.startVirtualThread(() -> relayFile(file, REPLAY_DELAY));
        }
        return host;
    }

    @Override
    protected void sendDelivery(Workflow workflow, int stepIndex, Delivery delivery) {
        Path file = directory.resolve(delivery.deliveryId() + ".json");
        JsonFiles.writeValue(file, createEffect(workflow, stepIndex, delivery));
        relayFile(file, RELAY_DELAY);
    }

    private void relayFile(Path file, Duration delay) {
        Threads.sleep(delay);
        try {
            context.gateway().deliverEffect(JsonFiles.readValue(file, Effect.class));
        } finally {
            // After the last retry the step runs again. A saved delivery would be sent by any later restart, past
            // redeliveryHorizon.
            JsonFiles.deleteFile(file);
        }
    }
}
