package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.store.Delivery;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** With {@link NoTakeover}, exactly-once: a step's delivery is saved on its host before it is sent, and is sent again from there. */
final class HomeOutbox extends SendThenRecord {
    private final Path directory;
    private final boolean syncsDirectory;

    HomeOutbox(HostContext context, boolean syncsDirectory) {
        super(context);
        directory = JsonFiles.createDirectory(
                context.environment().getDataDirectory().resolve("outbox"));
        this.syncsDirectory = syncsDirectory;
    }

    @Override
    protected Delivery runBody(Workflow workflow, int stepIndex) {
        String name = URLEncoder.encode(getLogicalId(workflow, stepIndex), StandardCharsets.UTF_8);
        Path file = directory.resolve(name + ".json");
        if (Files.notExists(file)) {
            saveFirstDelivery(file, super.runBody(workflow, stepIndex));
        }
        if (syncsDirectory) {
            JsonFiles.syncParent(file);
        }
        return JsonFiles.readValue(file, Delivery.class);
    }

    /** After a pause, two executors of one host can run the same body. */
    private synchronized void saveFirstDelivery(Path file, Delivery delivery) {
        if (Files.notExists(file)) {
            JsonFiles.replaceFile(file, delivery);
        }
    }
}
