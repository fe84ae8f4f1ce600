package dev.effectcert.lab.daemon;

import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.control.PartitionDetector;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.lab.node.FileDescriptors;
import dev.effectcert.lab.node.NodeEndpoints;
import dev.effectcert.lab.node.NodeHealth;
import dev.effectcert.lab.receipt.ReceiptDirectory;
import dev.effectcert.lab.store.ArchiveReplica;
import dev.effectcert.registry.MemberState;
import dev.effectcert.registry.RegistryMember;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.WitnessNode;
import dev.effectcert.witness.WitnessTopology;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A witness process: an evidence replica and, on the first shard, a registry member and an archive replica. */
public final class WitnessDaemon {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessDaemon.class);
    private static final int EVENT_LOOP_COUNT = 2;

    private WitnessDaemon() {}

    /** Serves until the thread is interrupted. */
    public static void runDaemon(LabFile lab, String name) throws IOException, InterruptedException {
        List<NodeConfig.Witness> witnesses = lab.config().listWitnesses();
        NodeConfig.Witness node = lab.selectNode(witnesses, name);
        FileDescriptors.measureProcess().requireCapacity(name, 0);
        int index = witnesses.indexOf(node);
        Path directory = lab.getDataDirectory(node);
        Credentials credentials = new CredentialFiles(lab).loadCredentials(node);
        WitnessTopology topology = lab.config().createTopology();
        List<Address> members = lab.config().listRegistryMembers();
        boolean isMember = index < members.size();
        Vertx vertx = VertxRuntime.createVertx(EVENT_LOOP_COUNT);
        try (JsonClient relayClient = new JsonClient(vertx, credentials);
                JsonServer server =
                        new JsonServer(vertx, credentials, lab.config().resolveListenAddress(node.address()));
                WitnessNode replica =
                        WitnessNode.start(vertx, credentials, server, topology, index, directory.resolve("evidence"));
                RegistryMember member = isMember
                        ? RegistryMember.start(
                                vertx, credentials, server, members, index, directory.resolve("registry"))
                        : null;
                ArchiveReplica archives = member != null
                        ? new ArchiveReplica(
                                server,
                                directory.resolve("archives"),
                                () -> isDeletionAllowed(
                                        member.getState(), directory.toFile().getUsableSpace()))
                        : null) {
            ReceiptDirectory.addRoutes(server, directory);
            PartitionDetector.addRelayRoutes(server, relayClient, lab.config());
            Supplier<WitnessState> state = () -> WitnessState.combineStates(
                    replica.getState(), member == null ? MemberState.CURRENT : member.getState());
            NodeEndpoints.addRoutes(
                    server,
                    credentials,
                    () -> checkHealth(state.get(), directory),
                    meters -> registerMetrics(meters, state, archives));
            LOG.info("{} listens on {}", name, server.start());
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    /** Until its member has joined, this disk may hold another registry, which needs what the peers' registry has purged. */
    static boolean isDeletionAllowed(MemberState state, long freeBytes) {
        return switch (state) {
            case DIVERGED -> false;
            // A member cannot join while its disk is full.
            case STALE -> freeBytes < NodeHealth.MIN_FREE_DISK_BYTES;
            default -> true;
        };
    }

    private static NodeHealth checkHealth(WitnessState state, Path directory) {
        return NodeHealth.checkDisk(state.isHealthy(), state.getCode(), directory, null);
    }

    private static void registerMetrics(
            MeterRegistry meters, Supplier<WitnessState> currentState, @Nullable ArchiveReplica archives) {
        for (WitnessState state : WitnessState.values()) {
            Gauge.builder("effectcert.witness.state", () -> currentState.get() == state ? 1 : 0)
                    .tag("state", state.getCode())
                    .register(meters);
        }
        if (archives != null) {
            Gauge.builder(
                            "effectcert.witness.archives",
                            () -> archives.listDigests().size())
                    .register(meters);
        }
    }
}
