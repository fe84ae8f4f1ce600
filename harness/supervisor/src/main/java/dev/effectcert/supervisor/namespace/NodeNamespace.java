package dev.effectcert.supervisor.namespace;

import dev.effectcert.transport.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** The network and mount namespaces of one host or member, which outlive its restarts. Thread-safe. */
public final class NodeNamespace implements AutoCloseable {
    /** A platform thread, because a read from the broker's pipe would occupy the carrier of a virtual one. */
    private static final ScheduledExecutorService PREFETCHER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("socket-prefetch").factory());

    private final NodeNamespaces broker;
    private final String descriptor;
    private final NamespaceNetwork network;
    /** Held during each request to the broker, which reuses the number of a closed descriptor. */
    private final Object requestLock = new Object();

    private volatile @Nullable String mountDescriptor;
    private volatile boolean isClosed;

    NodeNamespace(NodeNamespaces broker, String descriptor, Consumer<RuntimeException> failureHandler) {
        this.broker = broker;
        this.descriptor = descriptor;
        network = new NamespaceNetwork(
                new SpareSockets(new BrokerSockets(), NodeNamespace::scheduleTask, broker::getRecentDescriptorUsage),
                failureHandler);
    }

    public Network getNetwork() {
        return network;
    }

    /** Returns the file through which nsenter enters the network namespace. */
    public Path getNetworkFile() {
        return locateDescriptor(descriptor);
    }

    /**
     * Returns the file of the mount namespace, which the first call creates: a read-only copy of {@code baseFile}, or of
     * the machine's if that is null, with {@code mounts}. Calls must not overlap.
     */
    public Path ensureMountNamespace(@Nullable Path baseFile, IOSupplier<List<BindMount>> mounts) throws IOException {
        String existing = mountDescriptor;
        if (existing != null) {
            return locateDescriptor(existing);
        }
        List<BindMount> newMounts = mounts.get();
        synchronized (requestLock) {
            requireOpen();
            String created = broker.createMountNamespace(baseFile, newMounts);
            mountDescriptor = created;
            return locateDescriptor(created);
        }
    }

    /**
     * Mounts a FUSE file system on {@code target} in the mount namespace, and returns the result of {@code server}. That gets
     * the words "PID DESCRIPTOR PERMISSIONS USER_ID GROUP_ID", and must copy the descriptor.
     */
    public String mountFuse(Path target, IOFunction<String, String> server) throws IOException {
        String mount = sendMountRequest("fuse", target);
        try {
            return server.apply(broker.getPid() + " " + mount);
        } finally {
            // Otherwise the node's processes would wait forever after the exit of the server.
            broker.closeDescriptors(mount.substring(0, mount.indexOf(' ')));
        }
    }

    /** Creates {@code file} in the mount namespace, with one byte that is synced and one that is not, and renames it. */
    public void plantUnsyncedWrite(Path file) throws IOException {
        var _ = sendMountRequest("plant", file);
    }

    /** Deletes the planted {@code file}, and returns whether it had its first name and only its synced byte. */
    public boolean verifyPlantedWriteLost(Path file) throws IOException {
        return Boolean.parseBoolean(sendMountRequest("verify", file));
    }

    /** Returns the file of the user namespace that owns this one. */
    public Path getOwnerFile() {
        return broker.getProcessDirectory().resolve("ns/user");
    }

    /** Open channels and running processes keep working. Idempotent. */
    @Override
    public void close() {
        network.close();
        synchronized (requestLock) {
            if (isClosed) {
                return;
            }
            isClosed = true;
            try {
                broker.closeDescriptors(mountDescriptor == null ? descriptor : descriptor + " " + mountDescriptor);
            } catch (IOException _) {
                // The broker has exited, and its descriptors are closed.
            }
        }
    }

    private String sendMountRequest(String verb, Path path) throws IOException {
        synchronized (requestLock) {
            requireOpen();
            return broker.sendRequest(verb + " " + mountDescriptor + " " + HelperProcess.encodeWord(path));
        }
    }

    private Path locateDescriptor(String number) {
        requireOpen();
        return broker.getProcessDirectory().resolve("fd").resolve(number);
    }

    private void requireOpen() {
        if (isClosed) {
            throw new CancellationException("the namespaces of the node are closed");
        }
    }

    private static void scheduleTask(Runnable task, Duration delay) {
        var _ = PREFETCHER.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    private final class BrokerSockets implements SpareSockets.Provider {
        @Override
        public void openSockets(int count, Collection<Integer> sockets) throws IOException {
            synchronized (requestLock) {
                if (isClosed) {
                    throw new IOException("the network namespace is closed");
                }
                broker.openSockets(descriptor, count, sockets);
            }
        }

        @Override
        public void closeSocket(int socket) {
            Uncheck.run(() -> Libc.callFunction("close", socket));
        }
    }
}
