package dev.effectcert.cli.daemon;

import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.protocol.config.Durations;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import dev.effectcert.transport.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A child process for each node of a lab. They end with this JVM. Confined to one thread. */
public final class NodeProcesses implements LabNodes {
    public static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private static final long MAX_LOG_BYTES = 16 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RESTART_INTERVAL = Duration.ofSeconds(2);
    // A small run ends before the optimizing compiler and a concurrent collector repay their processor time.
    private static final List<String> SMALL_JVM_OPTIONS =
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms64m", "-Xmx1g");
    private static final List<String> WITNESS_JVM_OPTIONS = List.of("-XX:+UseSerialGC", "-Xms128m", "-Xmx1g");
    // By default G1 expands the heap once pauses take 2% of the time, and moves its eden to the untouched pages.
    private static final List<String> AGENT_JVM_OPTIONS =
            List.of("-Xms512m", "-Xmx4g", "-XX:GCTimeRatio=1", "-XX:MaxGCPauseMillis=20");

    private final LabFile lab;
    private final Path logDirectory;
    private final boolean isSmall;
    private final Map<String, String> environment = ProcessSpec.createBaseEnvironment();
    private final SequencedMap<NodeConfig, ProcessGroup> processes = new LinkedHashMap<>();

    /** {@code isSmall} selects JVM options for a lab that serves one short run. */
    public NodeProcesses(LabFile lab, Path logDirectory, boolean isSmall) {
        this.lab = lab;
        this.logDirectory = logDirectory;
        this.isSmall = isSmall;
    }

    /** Returns nodes that serve any number of runs, with the same environment as in the systemd units. */
    public static NodeProcesses createDaemons(LabFile lab, Path logDirectory) {
        NodeProcesses nodes = new NodeProcesses(lab, logDirectory, false);
        // glibc spreads each run's new threads over up to 8 arenas a core, and cannot trim the free top of any but the
        // first.
        nodes.environment.put("MALLOC_ARENA_MAX", "4");
        return nodes;
    }

    @Override
    public void startNodes() throws IOException {
        for (NodeConfig node : lab.config().listNodes()) {
            processes.put(node, startNode(node));
        }
    }

    @Override
    public List<ProcessGroup> listProcesses(List<? extends NodeConfig> nodes) {
        return nodes.stream().map(processes::get).toList();
    }

    @Override
    public void awaitListening() throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
        for (Map.Entry<NodeConfig, ProcessGroup> entry : processes.entrySet()) {
            NodeConfig node = entry.getKey();
            while (!isListening(node.address())) {
                if (!entry.getValue().isAlive()) {
                    throw createStartFailure(
                            node,
                            "exited with code " + entry.getValue().onExit().join());
                }
                if (System.nanoTime() - deadlineNs > 0) {
                    throw createStartFailure(node, "did not listen within " + Durations.format(START_TIMEOUT));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Restarts each node that exits, until the thread is interrupted. */
    public void superviseNodes() throws IOException, InterruptedException {
        while (true) {
            Thread.sleep(RESTART_INTERVAL);
            restartNodes(lab.config().listNodes());
        }
    }

    @Override
    public void restartAgents() throws IOException {
        restartNodes(lab.config().agents());
    }

    /** Kills the coordinators, the agents with their hosts, and then the witness nodes, whose acknowledged data is on disk. */
    @Override
    public void close() {
        processes.reversed().values().forEach(ProcessGroup::close);
    }

    private void restartNodes(List<? extends NodeConfig> nodes) throws IOException {
        for (Map.Entry<NodeConfig, ProcessGroup> entry : processes.entrySet()) {
            if (nodes.contains(entry.getKey()) && !entry.getValue().isAlive()) {
                entry.getValue().close();
                String exitCode =
                        entry.getValue().onExit().thenApply(String::valueOf).getNow("unknown");
                System.err.println("%s exited with code %s and is restarted; see %s"
                        .formatted(entry.getKey().name(), exitCode, getLogFile(entry.getKey())));
                entry.setValue(startNode(entry.getKey()));
            }
        }
    }

    /** Returns the subcommand and options that run {@code node}. */
    public static List<String> listArguments(LabFile lab, NodeConfig node) {
        return List.of(
                node.getRole().getCode(),
                "--name",
                node.name(),
                "--config",
                lab.path().toString());
    }

    private ProcessGroup startNode(NodeConfig node) throws IOException {
        List<String> fullSizeOptions = switch (node.getRole()) {
            case WITNESS -> WITNESS_JVM_OPTIONS;
            case AGENT -> AGENT_JVM_OPTIONS;
            case COORDINATOR -> List.of();
        };
        List<String> command =
                Installation.createCommand(isSmall ? SMALL_JVM_OPTIONS : fullSizeOptions, listArguments(lab, node));
        return ProcessGroup.start(
                new ProcessSpec(command, environment, lab.path().resolveSibling(""), getLogFile(node), MAX_LOG_BYTES));
    }

    private Path getLogFile(NodeConfig node) {
        return logDirectory.resolve(node.name() + ".log");
    }

    private static boolean isListening(Address address) throws IOException {
        try (Socket _ = new Socket(address.host(), address.port())) {
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    private EnvironmentException createStartFailure(NodeConfig node, String problem) throws IOException {
        return new EnvironmentException("%s %s; %s says:\n%s"
                .formatted(
                        node.name(),
                        problem,
                        getLogFile(node),
                        Files.readString(getLogFile(node)).strip()));
    }
}
