package dev.effectcert.cli.local;

import dev.effectcert.cli.daemon.NodeProcesses;
import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.Placement;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** The only coordinator of a {@link LocalLab}, in this process. Several threads may execute runs on it. */
public final class LocalCoordinator implements AutoCloseable {
    private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(20);

    private final LabConfig config;
    private final CoordinatorContext context;

    private LocalCoordinator(LabConfig config, CoordinatorContext context) {
        this.config = config;
        this.context = context;
    }

    /** Starts the nodes of {@code lab}, and acquires its epoch. The caller closes {@code lab} after the result. */
    public static LocalCoordinator startLab(LocalLab lab, int laneCount, SigningKey signingKey)
            throws IOException, InterruptedException {
        LabConfig config = lab.startDaemons();
        Vertx vertx = VertxRuntime.createVertx(laneCount);
        // The first election is part of start-up, so it gets the longer timeout.
        try (RegistryClient startingRegistry = new RegistryClient(
                vertx, lab.getCredentials(), config.listRegistryMembers(), NodeProcesses.START_TIMEOUT)) {
            lab.awaitListening();
            long epoch = startingRegistry
                    .acquireEpoch(startingRegistry.getLease(), "local")
                    .epoch();
            RegistryClient registry =
                    new RegistryClient(vertx, lab.getCredentials(), config.listRegistryMembers(), OUTAGE_TIMEOUT);
            return new LocalCoordinator(
                    config,
                    new CoordinatorContext(vertx, lab.getCredentials(), registry, epoch, OUTAGE_TIMEOUT, signingKey));
        } catch (IOException | InterruptedException | RuntimeException e) {
            VertxRuntime.awaitResult(vertx.close());
            throw e;
        }
    }

    RunExecution createExecution(
            RunDescription run, Instant submittedAt, RunFiles files, Consumer<RunProgress> listener) {
        Placement placement = new Placement(
                StepTokens.generateKey(), config.listShardAddresses(), LabConfig.listAddresses(config.agents()));
        return new RunExecution(
                context, new RunRegistration(run, placement.encodeJson(), submittedAt), files, listener);
    }

    @Override
    public void close() {
        context.registry().close();
        VertxRuntime.awaitResult(context.vertx().close());
    }
}
