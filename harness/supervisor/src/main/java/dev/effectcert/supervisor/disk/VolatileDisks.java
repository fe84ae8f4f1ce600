package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.HelperProcess;
import dev.effectcert.supervisor.namespace.NodeNamespace;
import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The data directories of one cell's processes, which can lose their unsynced writes. Its methods block. Thread-safe. */
public final class VolatileDisks implements AutoCloseable {
    private static final String PLANTED_FILE = ".effectcert-unsynced";
    private static final int MAX_HEAP_MIB = 1024;

    private final HelperProcess server;
    private final Consumer<RuntimeException> failureHandler;
    private final Map<String, Disk> disks = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    private record Disk(String index, NodeNamespace namespace, Path mountPoint) {}

    /** {@code failureHandler} is told if the server exits, after which every access to a data directory fails. */
    public VolatileDisks(Consumer<RuntimeException> failureHandler) throws IOException {
        this.failureHandler = failureHandler;
        server = new HelperProcess("the disk server", List.of("/usr/bin/setsid"), DiskServer.class, MAX_HEAP_MIB);
        var _ = server.onExit().thenRunAsync(() -> {
            try {
                var _ = sendRequest("");
            } catch (UncheckedIOException e) {
                failureHandler.accept(e);
            } catch (CancellationException _) {
                // The exit was requested.
            }
        });
    }

    /** Mounts an empty file system on {@code mountPoint} in {@code namespace}, unless {@code processName} has one. */
    public void ensureMounted(String processName, NodeNamespace namespace, Path mountPoint, Path backingDirectory)
            throws IOException {
        if (!disks.containsKey(processName)) {
            String directory = HelperProcess.encodeWord(Files.createDirectories(backingDirectory));
            String index =
                    namespace.mountFuse(mountPoint, mount -> server.sendRequest("attach " + directory + " " + mount));
            disks.put(processName, new Disk(index, namespace, mountPoint));
        }
    }

    /** Starts {@code spec} so that its calls of sync and syncfs make the writes to the disk of {@code processName} durable. */
    public ProcessGroup startProcess(String processName, ProcessSpec spec) throws IOException {
        String request = "sync " + getDisk(processName).index();
        ProcessGroup group = ProcessGroup.start(SyncLauncher.wrapSpec(spec));
        Thread.ofPlatform().daemon().name("sync-listener").start(() -> {
            try {
                SyncListener.serveCalls(group, () -> sendRequest(request));
            } catch (IOException e) {
                failureHandler.accept(convertFailure(e));
            } catch (UncheckedIOException | CancellationException _) {
                // The server has exited, which is reported unless it was requested.
            }
        });
        return group;
    }

    /** Makes every write so far durable. */
    public void syncWrites() {
        disks.values().forEach(disk -> sendRequest("sync " + disk.index()));
    }

    /** No sync of the process returns until {@link #releaseSyncs} or {@link #dropUnsyncedWrites}. */
    public void holdSyncs(String processName) {
        var _ = sendRequest("hold " + getDisk(processName).index());
    }

    public boolean hasHeldSync(String processName) {
        return Boolean.parseBoolean(sendRequest("held " + getDisk(processName).index()));
    }

    public void releaseSyncs(String processName) {
        var _ = sendRequest("release " + getDisk(processName).index());
    }

    /**
     * Returns the files of a process that has exited to their synced names and contents. The result is empty if a write and a rename
     * that were then planted at the process's own path of the directory did not vanish in the same way.
     */
    public Optional<DiskLoss> dropUnsyncedWrites(String processName) {
        Disk disk = getDisk(processName);
        Path plantedFile = disk.mountPoint().resolve(PLANTED_FILE);
        releaseSyncs(processName);
        // The sync of the planted file would make the process's own names durable.
        String[] loss = sendRequest("drop " + disk.index()).split(" ", -1);
        try {
            disk.namespace().plantUnsyncedWrite(plantedFile);
            var _ = sendRequest("drop " + disk.index());
            boolean hasLanded = disk.namespace().verifyPlantedWriteLost(plantedFile);
            var _ = sendRequest("sync " + disk.index());
            return Optional.of(new DiskLoss(Long.parseLong(loss[0]), Long.parseLong(loss[1])))
                    .filter(_ -> hasLanded);
        } catch (IOException e) {
            throw convertFailure(e);
        }
    }

    /** Follows the exit of the processes, which would otherwise see errors. */
    @Override
    public void close() {
        isClosed = true;
        server.close();
    }

    private Disk getDisk(String processName) {
        return Objects.requireNonNull(disks.get(processName), () -> processName + " has no volatile disk");
    }

    private String sendRequest(String request) {
        try {
            return server.sendRequest(request);
        } catch (IOException e) {
            throw convertFailure(e);
        }
    }

    private RuntimeException convertFailure(IOException failure) {
        return isClosed
                ? new CancellationException("the volatile disks are closed")
                : new UncheckedIOException("cannot simulate a loss of power: " + failure.getMessage(), failure);
    }
}
