package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.variants.HonestRunners.SendThenRecord;
import java.nio.file.Files;
import java.nio.file.Path;

/** Kind H: a host notes the last workflow that it finished, and after a crash takes the note for unfinished work. */
final class StaleAssignment extends SendThenRecord implements HostExtension {
    private final Path assignmentFile;

    StaleAssignment(HostContext context) {
        super(context);
        assignmentFile = context.environment().getDataDirectory().resolve("assignment.json");
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        assignmentFile.toFile().deleteOnExit();
        if (Files.exists(assignmentFile)) {
            Workflow workflow = JsonFiles.readValue(assignmentFile, Workflow.class);
            JsonFiles.deleteFile(assignmentFile);
            Thread.startVirtualThread(() -> {
                for (int stepIndex = 0; stepIndex < workflow.steps().size(); stepIndex++) {
                    runAndSend(workflow, stepIndex);
                }
            });
        }
        return host;
    }

    @Override
    public void runStep(Snapshot snapshot, int stepIndex) {
        super.runStep(snapshot, stepIndex);
        if (stepIndex == snapshot.workflow().steps().size() - 1) {
            JsonFiles.writeValue(assignmentFile, snapshot.workflow());
        }
    }
}
