package dev.effectcert.cli.daemon;

import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.io.IOException;
import java.util.List;

/** Runs every node of a lab on this machine. */
public interface LabNodes extends AutoCloseable {
    /** Does not wait for the nodes, so that the caller's own start-up overlaps theirs. */
    void startNodes() throws IOException;

    void awaitListening() throws IOException, InterruptedException;

    /** Lists the child processes of {@code nodes}. A node in this JVM has none. */
    default List<ProcessGroup> listProcesses(List<? extends NodeConfig> nodes) {
        return List.of();
    }

    /** Starts each agent again that has exited. */
    default void restartAgents() throws IOException {}

    @Override
    void close();
}
