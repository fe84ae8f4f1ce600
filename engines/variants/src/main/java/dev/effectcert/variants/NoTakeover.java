package dev.effectcert.variants;

import dev.effectcert.reference.host.Claimer;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.store.Snapshot;
import dev.effectcert.reference.store.StoreClient;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.EngineHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** A workflow stays with the host that first claimed it, which resumes it from a file in its data directory. */
final class NoTakeover extends Claimer implements HostExtension {
    private static final Duration RESUME_INTERVAL = Duration.ofMillis(400);

    private final String ownerPrefix;
    private final Path directory;

    NoTakeover(HostContext context) {
        super(context);
        ownerPrefix = context.environment().getHostId() + "/";
        directory = JsonFiles.createDirectory(
                context.environment().getDataDirectory().resolve("claims"));
    }

    @Override
    public Optional<Snapshot> claimWorkflow(StoreClient store, String workflowId) {
        if (ReadThenWriteClaimer.readClaimable(store, workflowId)
                .filter(this::isLocal)
                .isEmpty()) {
            return Optional.empty();
        }
        try {
            JsonFiles.syncParent(
                    Files.write(directory.resolve(URLEncoder.encode(workflowId, StandardCharsets.UTF_8)), new byte[0]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return super.claimWorkflow(store, workflowId);
    }

    @Override
    protected String createExecutorId() {
        return ownerPrefix + super.createExecutorId();
    }

    @Override
    public EngineHost extendHost(ReferenceHost host) {
        var _ = new PeriodicTask(RESUME_INTERVAL, 1, () -> resumeWorkflows(host));
        return host;
    }

    private boolean isLocal(Snapshot snapshot) {
        return snapshot.owner().isEmpty() || snapshot.owner().startsWith(ownerPrefix);
    }

    private void resumeWorkflows(ReferenceHost host) {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String workflowId = URLDecoder.decode(file.getFileName().toString(), StandardCharsets.UTF_8);
                WorkflowState state = context.store().readState(workflowId);
                if (state == WorkflowState.COMPLETED) {
                    Files.delete(file);
                } else if (state == WorkflowState.CLAIMABLE) {
                    host.startExecutor(workflowId);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
