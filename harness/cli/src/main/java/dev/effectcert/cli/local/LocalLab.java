package dev.effectcert.cli.local;

import dev.effectcert.cli.daemon.LabNodes;
import dev.effectcert.cli.daemon.NodeProcesses;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.sandbox.IsolationConfig;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;

/** The witness and agent processes of one local run, on free loopback ports. Confined to one thread. */
public final class LocalLab implements AutoCloseable {
    private final Credentials credentials = Credentials.generateRandom();
    private final List<PortReservation> ports = new ArrayList<>();
    private final LabFile lab;
    private final LabNodes nodes;

    /** Both directories must exist. {@code directory} receives the config file and every node's data. */
    public LocalLab(Path directory, Path logDirectory, LabSize size) {
        this(directory, size, lab -> new NodeProcesses(lab, logDirectory, size.isSmall()));
    }

    LocalLab(Path directory, LabSize size, Function<LabFile, LabNodes> nodeFactory) {
        List<LabConfig.Shard> shards = IntStream.range(0, size.shardCount())
                .mapToObj(this::createShard)
                .toList();
        List<NodeConfig.Agent> agents = IntStream.range(0, size.agentCount())
                .mapToObj(index -> "agent-" + index)
                .map(name -> new NodeConfig.Agent(
                        name, reserveAddress(), name, null, null, size.maxCellCount() / size.agentCount()))
                .toList();
        lab = new LabFile(
                directory.toAbsolutePath().resolve("lab.yaml"),
                new LabConfig(
                        LabConfig.DEFAULT_CREDENTIALS_DIRECTORY,
                        false,
                        shards,
                        agents,
                        List.of(),
                        List.of(),
                        LabLimits.DEFAULT,
                        IsolationConfig.DISABLED));
        nodes = nodeFactory.apply(lab);
    }

    public List<ProcessGroup> listFirstShardProcesses() {
        return nodes.listProcesses(lab.config().shards().getFirst().witnesses());
    }

    public Credentials getCredentials() {
        return credentials;
    }

    /** Starts every process without waiting for it. */
    public LabConfig startDaemons() throws IOException {
        new CredentialFiles(lab).writeInternalToken(credentials.token());
        // JSON is valid YAML.
        Files.writeString(lab.path(), Json.MAPPER.valueToTree(lab.config()).toPrettyString());
        nodes.startNodes();
        return lab.config();
    }

    public void awaitListening() throws IOException, InterruptedException {
        nodes.awaitListening();
    }

    void restartAgents() {
        Uncheck.run(nodes::restartAgents);
    }

    @Override
    public void close() {
        nodes.close();
        ports.forEach(PortReservation::close);
    }

    private LabConfig.Shard createShard(int shard) {
        return new LabConfig.Shard(IntStream.range(0, LabConfig.WITNESSES_PER_SHARD)
                .mapToObj(replica -> "witness-" + (shard * LabConfig.WITNESSES_PER_SHARD + replica))
                .map(name -> new NodeConfig.Witness(name, reserveAddress(), name))
                .toList());
    }

    private Address reserveAddress() {
        ports.add(PortReservation.reserve());
        return Address.ofLoopback(ports.getLast().getPort());
    }
}
