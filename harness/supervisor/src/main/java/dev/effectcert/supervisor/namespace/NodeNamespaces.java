package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates the namespaces of nodes through one {@link NamespaceBroker}, which exits with this JVM. Thread-safe. */
public final class NodeNamespaces implements AutoCloseable {
    public static final String REQUIREMENTS = """
            The namespaces of hosts and services need Linux 5.12 or later with nftables and its tproxy expression (the modules nf_tables
            and nft_tproxy), util-linux 2.38 or later, and either root with CAP_SYS_ADMIN and CAP_NET_ADMIN, or unprivileged user namespaces.""";

    private static final int MAX_HEAP_MIB = 16;

    private static final long DESCRIPTOR_USAGE_MAX_AGE_NS =
            Duration.ofSeconds(1).toNanos();

    private final HelperProcess broker;
    private final DoubleSupplier descriptorMeter;
    private double descriptorUsage;
    private long descriptorUsageTimeNs = System.nanoTime() - DESCRIPTOR_USAGE_MAX_AGE_NS;

    /**
     * @param entryCommand executes the broker with the capabilities to create and configure network namespaces
     * @param descriptorMeter returns the share of its limit on descriptors that this process uses
     */
    public NodeNamespaces(List<String> entryCommand, DoubleSupplier descriptorMeter) throws IOException {
        this.descriptorMeter = descriptorMeter;
        broker = new HelperProcess("the namespace broker", entryCommand, NamespaceBroker.class, MAX_HEAP_MIB);
    }

    /**
     * Creates a namespace that has only a loopback interface.
     *
     * @param failureHandler is told of each socket that cannot be opened in it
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
        return new NodeNamespace(this, descriptor, failureHandler);
    }

    /** Blocks until the broker runs, and returns the file of its user namespace, which owns those of the nodes. */
    public Path awaitOwnerFile() throws IOException {
        var _ = sendRequest("close");
        return getProcessDirectory().resolve("ns/user");
    }

    public boolean isAlive() {
        return broker.isAlive();
    }

    /** Each namespace lasts until its last process has exited and its last socket is closed. */
    @Override
    public void close() {
        broker.close();
    }

    /** Returns the broker's descriptor of a namespace as {@link MountNamespaces} creates it. */
    String createMountNamespace(@Nullable Path baseFile, List<BindMount> mounts) throws IOException {
        try {
            return sendRequest("mount %s %s"
                    .formatted(
                            Objects.toString(baseFile, ""),
                            mounts.stream().map(MountNamespaces::encodeMount).collect(Collectors.joining(" "))));
        } catch (IOException e) {
            throw new IOException("cannot create a mount namespace: " + e.getMessage() + "\n" + REQUIREMENTS, e);
        }
    }

    /** Each of hundreds of namespaces asks, and before Linux 6.2 a measurement lists every descriptor. */
    synchronized double getRecentDescriptorUsage() {
        if (System.nanoTime() - descriptorUsageTimeNs >= DESCRIPTOR_USAGE_MAX_AGE_NS) {
            descriptorUsage = descriptorMeter.getAsDouble();
            descriptorUsageTimeNs = System.nanoTime();
        }
        return descriptorUsage;
    }

    Path getProcessDirectory() {
        return Path.of("/proc/" + getPid());
    }

    /** Adds {@code count} new sockets of {@code namespace} to {@code sockets}, and returns when the broker holds none of them. */
    void openSockets(String namespace, int count, Collection<Integer> sockets) throws IOException {
        broker.getLock().lock();
        try {
            String descriptors = sendRequest("open " + namespace + " " + count);
            try {
                HelperProcess.copyDescriptors(getPid(), descriptors, sockets);
            } finally {
                closeDescriptors(descriptors);
            }
        } finally {
            broker.getLock().unlock();
        }
    }

    void closeDescriptors(String descriptors) throws IOException {
        var _ = sendRequest("close " + descriptors);
    }

    String sendRequest(String request) throws IOException {
        return broker.sendRequest(request);
    }

    long getPid() {
        return broker.getPid();
    }
}
