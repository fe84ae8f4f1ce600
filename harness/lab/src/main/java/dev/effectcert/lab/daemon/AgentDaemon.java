package dev.effectcert.lab.daemon;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.effectcert.agent.AgentLimits;
import dev.effectcert.agent.AgentServer;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.lab.agent.RunDirectories;
import dev.effectcert.lab.agent.SpareHostMeter;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.control.AgentAnnouncements;
import dev.effectcert.lab.control.WitnessProbes;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.lab.node.DiskMonitor;
import dev.effectcert.lab.node.FileDescriptors;
import dev.effectcert.lab.node.NodeEndpoints;
import dev.effectcert.lab.node.NodeHealth;
import dev.effectcert.lab.receipt.ReceiptDirectory;
import dev.effectcert.lab.store.ArchiveStore;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.VertxRuntime;
import io.micrometer.core.instrument.Gauge;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent process. */
public final class AgentDaemon {
    private static final Logger LOG = LoggerFactory.getLogger(AgentDaemon.class);
    private static final int EVENT_LOOP_COUNT = 8;
    private static final int DEFAULT_HOSTS_PER_CORE = 8;
    private static final int DEFAULT_CORES_PER_RUN = 4;

    private AgentDaemon() {}

    /** Serves until the thread is interrupted. */
    public static void runDaemon(LabFile lab, String name, String harnessVersion)
            throws IOException, InterruptedException {
        NodeConfig.Agent node = lab.selectNode(lab.config().agents(), name);
        FileDescriptors.measureProcess().requireCapacity(name, Objects.requireNonNullElse(node.maxHosts(), 1));
        Path directory = lab.getDataDirectory(node);
        Credentials credentials = new CredentialFiles(lab).loadCredentials(node);
        Isolation isolation = Isolation.verifySupport(lab.config().isolation(), directory, lab.listPrivatePaths());
        Capacity capacity = chooseCapacity(node);
        Vertx vertx = VertxRuntime.createVertx(EVENT_LOOP_COUNT);
        try (ArchiveStore archives =
                        new ArchiveStore(vertx, credentials, lab.config().listRegistryMembers());
                RunDirectories runs = new RunDirectories(directory, archives, harnessVersion);
                AgentServer server = new AgentServer(
                        vertx,
                        credentials,
                        lab.config().resolveListenAddress(node.address()),
                        runs.getRunsDirectory(),
                        isolation,
                        new AgentLimits(
                                node.maxCellsPerRun(), capacity.hosts(), capacity.runs(), createSpareHostMeter(node)),
                        runs::listInstalledFiles);
                WitnessProbes probes = new WitnessProbes(new JsonClient(vertx, credentials), lab.config());
                AgentAnnouncements _ = new AgentAnnouncements(new JsonClient(vertx, credentials), lab.config(), node);
                DiskMonitor disk =
                        new DiskMonitor(directory, lab.config().limits().outageTimeout(), cause -> {
                            if (!isolation.reclaimDiskSpace(directory, NodeHealth.MIN_FREE_DISK_BYTES)) {
                                server.failRuns(cause);
                            }
                        })) {
            runs.addRoutes(server.getServer());
            ReceiptDirectory.addRoutes(server.getServer(), directory);
            NodeEndpoints.addRoutes(
                    server.getServer(),
                    credentials,
                    () -> disk.describeHealth(true, "ready", describeAgent(capacity, runs, probes, harnessVersion)),
                    meters -> Gauge.builder(
                                    "effectcert.agent.runs",
                                    () -> runs.listRunIds().size())
                            .register(meters));
            LOG.info("{} listens on {}", name, server.start());
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    private static NodeHealth.AgentDetails describeAgent(
            Capacity capacity, RunDirectories runs, WitnessProbes probes, String harnessVersion) {
        return new NodeHealth.AgentDetails(
                capacity,
                Runtime.getRuntime().availableProcessors(),
                runs.listRunIds(),
                probes.listUnreachableWitnesses(),
                harnessVersion);
    }

    /** A configured {@code maxHosts} may stand for a limit that this process cannot measure, so it counts every host. */
    private static IntSupplier createSpareHostMeter(NodeConfig.Agent node) {
        return node.maxHosts() == null
                ? new SpareHostMeter(Machine.CURRENT, FileDescriptors.measureProcess())
                : () -> 0;
    }

    private static Capacity chooseCapacity(NodeConfig.Agent node) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        long memoryBytes = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getTotalMemorySize();
        return new Capacity(
                Objects.requireNonNullElse(
                        node.maxHosts(),
                        Math.min(
                                Math.clamp(
                                        memoryBytes / SpareHostMeter.MEMORY_BYTES_PER_HOST,
                                        1,
                                        coreCount * DEFAULT_HOSTS_PER_CORE),
                                FileDescriptors.measureProcess().computeMaxHosts())),
                Objects.requireNonNullElse(node.maxRuns(), Math.max(1, coreCount / DEFAULT_CORES_PER_RUN)));
    }
}
