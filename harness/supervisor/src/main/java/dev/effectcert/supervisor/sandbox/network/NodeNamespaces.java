package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;

/** Creates network namespaces through one {@link NamespaceBroker}, which exits with this JVM. Thread-safe. */
public final class NodeNamespaces implements AutoCloseable {
    private static final String REQUIREMENTS = """
            A manifest with replicas or ports needs Linux with nftables and its tproxy expression (the modules nf_tables and
            nft_tproxy), util-linux 2.38 or later, and either root with CAP_SYS_ADMIN and CAP_NET_ADMIN, or unprivileged user namespaces.""";

    private final Process broker;
    /** Fair, so that an event loop that needs a socket waits behind no burst of new namespaces that began later. */
    private final Lock lock = new ReentrantLock(true);

    /** {@code entryCommand} executes the broker with the capabilities to create and configure network namespaces. */
    public NodeNamespaces(List<String> entryCommand) throws IOException {
        broker = BrokerProcesses.createBuilder(entryCommand, NamespaceBroker.class)
                .start();
    }

    /**
     * Creates a namespace that has only a loopback interface.
     *
     * @param failureHandler as for {@link NamespaceNetwork}
     */
    public NodeNamespace createNamespace(NamespaceSpec spec, Consumer<RuntimeException> failureHandler)
            throws IOException {
        String descriptor;
        try {
            descriptor = sendRequest("create %s %s %s %s"
                    .formatted(
                            spec.ipAddress(),
                            spec.prefixLength(),
                            spec.proxyPort(),
                            spec.serverPorts().stream().map(String::valueOf).collect(Collectors.joining(","))));
        } catch (IOException e) {
            throw new IOException("cannot create a network namespace: " + e.getMessage() + "\n" + REQUIREMENTS, e);
        }
        return new NodeNamespace(this, descriptor, spec.isHost(), failureHandler);
    }

    public boolean isAlive() {
        return broker.isAlive();
    }

    /** Each namespace lasts until its last process has exited and its last socket is closed. */
    @Override
    public void close() {
        // Unlike the process, its handle leaves the pipes open for a request in progress.
        broker.toHandle().destroyForcibly();
    }

    Path getProcessDirectory() {
        return Path.of("/proc/" + broker.pid());
    }

    /** Adds {@code count} new sockets of {@code namespace} to {@code sockets}, and returns when the broker holds none of them. */
    void openSockets(String namespace, int count, Collection<Integer> sockets) throws IOException {
        lock.lock();
        try {
            String descriptors = sendRequest("open " + namespace + " " + count);
            try {
                BrokerProcesses.copyDescriptors(broker, descriptors, sockets);
            } finally {
                closeDescriptors(descriptors);
            }
        } finally {
            lock.unlock();
        }
    }

    void closeDescriptors(String descriptors) throws IOException {
        var _ = sendRequest("close " + descriptors);
    }

    private String sendRequest(String request) throws IOException {
        lock.lock();
        try {
            String reply = exchangeLines(request);
            if (reply.startsWith(NamespaceBroker.ERROR_PREFIX)) {
                throw new IOException(reply.substring(NamespaceBroker.ERROR_PREFIX.length()));
            }
            return reply;
        } finally {
            lock.unlock();
        }
    }

    private String exchangeLines(String request) throws IOException {
        try {
            broker.outputWriter(StandardCharsets.US_ASCII)
                    .append(request + "\n")
                    .flush();
        } catch (IOException _) {
            // The broker has exited, and its error output says why.
        }
        String reply = broker.inputReader(StandardCharsets.US_ASCII).readLine();
        if (reply == null) {
            throw new IOException(("the namespace broker has exited. "
                            + IOUtils.toString(broker.getErrorStream(), StandardCharsets.UTF_8))
                    .strip());
        }
        return reply;
    }
}
