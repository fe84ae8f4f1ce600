package dev.effectcert.lab.daemon;

import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.control.ActiveLab;
import dev.effectcert.lab.control.AgentAnnouncements;
import dev.effectcert.lab.control.CoordinatorSetup;
import dev.effectcert.lab.control.LeaderElection;
import dev.effectcert.lab.control.NodeProber;
import dev.effectcert.lab.control.PartitionDetector;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.lab.node.DiskMonitor;
import dev.effectcert.lab.node.FileDescriptors;
import dev.effectcert.lab.node.NodeEndpoints;
import dev.effectcert.lab.node.NodeHealth;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.receipt.ReceiptDirectory;
import dev.effectcert.lab.server.ApiServer;
import dev.effectcert.lab.store.ArchiveCache;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.lab.store.ViolationDirectory;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.report.SigningKey;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.verdict.Outcome;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator process, active or standby. Its disk holds only scratch files, receipts and copies of violations. */
public final class CoordinatorDaemon {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorDaemon.class);
    private static final int EVENT_LOOP_COUNT = 8;
    private static final Duration EVICTION_INTERVAL = Duration.ofSeconds(10);

    private CoordinatorDaemon() {}

    /** Serves until the thread is interrupted. */
    public static void runDaemon(LabFile lab, String name, String harnessVersion)
            throws IOException, InterruptedException {
        LabConfig config = lab.config();
        NodeConfig.Coordinator node = lab.selectNode(config.coordinators(), name);
        FileDescriptors.measureProcess().requireCapacity(name, 0);
        CredentialFiles credentialFiles = new CredentialFiles(lab);
        Credentials credentials = credentialFiles.loadCredentials(node);
        SigningKey signingKey = credentialFiles.loadSigningKey();
        credentialFiles.requireTokenDigests();
        Path directory = Files.createDirectories(lab.getDataDirectory(node));
        Path scratchDirectory = directory.resolve("scratch");
        Vertx vertx = VertxRuntime.createVertx(EVENT_LOOP_COUNT);
        try (RegistryClient registry = new RegistryClient(
                        vertx,
                        credentials,
                        config.listRegistryMembers(),
                        config.limits().outageTimeout());
                ArchiveStore archives = new ArchiveStore(vertx, credentials, config.listRegistryMembers());
                DiskMonitor disk = new DiskMonitor(directory, config.limits().outageTimeout(), _ -> {})) {
            LeaderElection lease = new LeaderElection(
                    new CoordinatorSetup(
                            name,
                            config,
                            harnessVersion,
                            vertx,
                            credentials,
                            signingKey,
                            registry,
                            archives,
                            scratchDirectory),
                    disk);
            try (JsonClient probeClient = new JsonClient(vertx, credentials);
                    JsonServer server =
                            new JsonServer(vertx, credentials, config.resolveListenAddress(node.address()));
                    ApiServer api = new ApiServer(
                            vertx,
                            credentials,
                            config.resolveApiListenAddress(node.apiAddress()),
                            credentialFiles,
                            lease,
                            new NodeProber(config, name, probeClient))) {
                ReceiptDirectory.addRoutes(server, directory);
                ViolationDirectory.addRoutes(server, directory, scratchDirectory);
                PartitionDetector.addRoutes(server, probeClient, config);
                AgentAnnouncements.addRoutes(server, lease);
                NodeEndpoints.addRoutes(
                        server,
                        credentials,
                        () -> checkHealth(lease, disk),
                        meters -> registerMetrics(meters, lease, archives));
                // Binding the port shows that no other process of this node uses the scratch directory.
                server.start();
                ScratchDirectory.deleteIfExists(scratchDirectory);
                api.start();
                LOG.info("{} listens on {}, and serves the API on {}", name, node.address(), node.apiAddress());
                try (PeriodicTask _ = new PeriodicTask("standby-cache-eviction", EVICTION_INTERVAL, () -> {
                    // An active lab evicts under the lock of its own cache, but leaves the files behind when its epoch
                    // ends.
                    if (lease.findActiveLab().isEmpty()) {
                        new ArchiveCache(scratchDirectory).evictArchives();
                    }
                })) {
                    lease.maintainLease();
                }
            }
        }
    }

    private static NodeHealth checkHealth(LeaderElection lease, DiskMonitor disk) {
        if (lease.findActiveLab()
                .flatMap(lab -> lab.getRollbackDetector().findProblem())
                .isPresent()) {
            return disk.describeHealth(false, "registry-rolled-back", null);
        }
        boolean isHealthy = lease.isRegistryReachable();
        String role = lease.findActiveLab().isPresent() ? "active" : "standby";
        return disk.describeHealth(isHealthy, isHealthy ? role : "registry-unreachable", null);
    }

    private static void registerMetrics(MeterRegistry meters, LeaderElection lease, ArchiveStore archives) {
        createGauge(
                        "effectcert.coordinator.epoch",
                        lease,
                        lab -> lab.getStatus(LabConfig.ADMIN).epoch())
                .register(meters);
        createGauge(
                        "effectcert.nodes.unhealthy",
                        lease,
                        lab -> lab.getStatus(LabConfig.ADMIN).nodes().stream()
                                .filter(node -> !node.healthy())
                                .count())
                .register(meters);
        // A value of 0 tells an operator to stop a witness, so a standby must not report it by default.
        Gauge.builder(
                        "effectcert.archives.under.replicated",
                        () -> lease.findActiveLab()
                                .map(ActiveLab::countUnderReplicatedArchives)
                                .orElseGet(archives::countUnderReplicated))
                .register(meters);
        for (RunState state : RunState.values()) {
            createGauge("effectcert.runs", lease, lab -> lab.countRuns(state))
                    .tag("state", state.getCode())
                    .register(meters);
        }
        for (Outcome outcome : Outcome.values()) {
            createGauge("effectcert.verdicts", lease, lab -> lab.countVerdicts(outcome))
                    .tag("outcome", outcome.getCode())
                    .register(meters);
        }
    }

    /** The gauge is 0 on a standby, so its sum over the coordinators is the lab's value. */
    private static Gauge.Builder<?> createGauge(String name, LeaderElection lease, Function<ActiveLab, Number> value) {
        return Gauge.builder(name, () -> lease.findActiveLab().map(value).orElse(0));
    }
}
