package dev.effectcert.cli.local;

import dev.effectcert.cli.daemon.NodeProcesses;
import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.Placement;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** The only coordinator of a {@link LocalLab}, in this process. Several threads may execute runs on it. */
public final class LocalCoordinator implements AutoCloseable {
    private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(20);

    /** No standby can take over, and a shard that still stores evidence between its pauses may elect no leader. */
    private static final Duration REGISTRY_TIMEOUT = Duration.ofMinutes(1);

    record LocalFiles(String engine, Path buildDirectory, Path outputDirectory) {}

    private final LabConfig config;
    private final CoordinatorContext context;
    private final List<Address> agents;
    private final TaskCoordinator tasks;

    private LocalCoordinator(LabConfig config, CoordinatorContext context) {
        this.config = config;
        this.context = context;
        agents = LabConfig.listAddresses(config.agents());
        // Preflight has checked that the hosts fit the machine, however they are spread over its agents.
        tasks = new TaskCoordinator(context, (_, offered) -> offered.withMaxHostCount(Integer.MAX_VALUE));
        tasks.retainAgents(agents);
        agents.forEach(tasks::addAgent);
        var _ = tasks.startLoop();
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
                    new RegistryClient(vertx, lab.getCredentials(), config.listRegistryMembers(), REGISTRY_TIMEOUT);
            return new LocalCoordinator(
                    config,
                    new CoordinatorContext(vertx, lab.getCredentials(), registry, epoch, OUTAGE_TIMEOUT, signingKey));
        } catch (IOException | InterruptedException | RuntimeException e) {
            VertxRuntime.awaitResult(vertx.close());
            throw e;
        }
    }

    /** Resumes {@code run} if the registry has it. */
    RunExecution createExecution(
            RunDescription run, Instant submittedAt, LocalFiles files, Consumer<RunProgress> listener) {
        List<List<Address>> shards = config.listShardAddresses();
        RunRegistration registration = context.registry()
                .getRun(run.runId())
                .orElseGet(() -> new RunRegistration(
                        run,
                        Placement.createForShards(StepTokens.generateKey(), shards)
                                .encodeJson(),
                        submittedAt));
        return new RunExecution(
                tasks,
                registration,
                new RunFiles.Local(files.engine(), files.buildDirectory(), files.outputDirectory(), shards, agents),
                // An agent that was silent for a whole lease joins again.
                listener.andThen(_ -> agents.forEach(tasks::addAgent)));
    }

    @Override
    public void close() {
        tasks.close();
        context.registry().close();
        VertxRuntime.awaitResult(context.vertx().close());
    }
}
