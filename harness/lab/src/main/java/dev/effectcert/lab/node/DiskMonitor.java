package dev.effectcert.lab.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the disk of an agent or a coordinator. A fault is reported for {@code holdTime} after it was last seen, because
 * the work that filled the disk frees it when it fails, and must be repeated on another node. A check that lasts as long is a fault too. Thread-safe.
 */
public final class DiskMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(250);

    private record Fault(String state, long expiryNs) {}

    private final Path directory;
    private final Duration holdTime;
    private final Consumer<String> faultListener;
    // Measured at start-up, because loading the bean needs a descriptor too.
    private final FileDescriptors descriptors = FileDescriptors.measureProcess();
    private final PeriodicTask task;
    private final PeriodicTask syncTask;
    private volatile @Nullable Fault fault;
    private volatile long lastCheckNs = System.nanoTime();
    private volatile long lastSyncNs = System.nanoTime();

    /** {@code faultListener} receives the cause at each poll that finds a fault. */
    public DiskMonitor(Path directory, Duration holdTime, Consumer<String> faultListener) {
        this.directory = directory;
        this.holdTime = holdTime;
        this.faultListener = faultListener;
        checkDisk();
        task = new PeriodicTask("disk-monitor", POLL_INTERVAL, this::checkDisk);
        // A sync can take seconds while a build fills the disk, and must not delay the check of free space.
        syncTask = new PeriodicTask("disk-sync-monitor", SYNC_INTERVAL, this::checkSync);
    }

    public boolean isHealthy() {
        return findFaultState().isEmpty();
    }

    /** Returns the given health, unless the disk has a fault. */
    public NodeHealth describeHealth(boolean healthy, String state, NodeHealth.@Nullable AgentDetails agent) {
        Optional<String> faultState = findFaultState();
        return NodeHealth.checkDisk(healthy && faultState.isEmpty(), faultState.orElse(state), directory, agent);
    }

    @Override
    public void close() {
        task.close();
        syncTask.close();
    }

    private Optional<String> findFaultState() {
        // A check that hangs records nothing.
        long nowNs = System.nanoTime();
        if (Math.max(nowNs - lastCheckNs, nowNs - lastSyncNs) > holdTime.toNanos()) {
            return Optional.of(NodeHealth.DISK_HUNG);
        }
        return Optional.ofNullable(fault)
                .filter(last -> last.expiryNs() - System.nanoTime() > 0)
                .map(Fault::state);
    }

    private void checkDisk() {
        try {
            long freeBytes = directory.toFile().getUsableSpace();
            if (freeBytes < NodeHealth.MIN_FREE_DISK_BYTES) {
                recordFault(
                        NodeHealth.DISK_FULL,
                        "the disk has " + freeBytes + " free bytes, below the minimum of "
                                + NodeHealth.MIN_FREE_DISK_BYTES);
            } else {
                // Free space shows neither a read-only file system nor a lack of inodes.
                Files.deleteIfExists(Files.write(directory.resolve("disk-probe"), new byte[1]));
            }
        } catch (IOException e) {
            recordWriteError(e);
        } finally {
            lastCheckNs = System.nanoTime();
        }
    }

    /** A buffered write succeeds on a failing device, and on a thinly provisioned volume whose pool is full. */
    private void checkSync() {
        Path file = directory.resolve("sync-probe");
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            channel.write(ByteBuffer.allocate(1));
            channel.force(true);
            Files.deleteIfExists(file);
        } catch (IOException e) {
            // The interrupt of close() also fails a write.
            if (!Thread.currentThread().isInterrupted()) {
                recordWriteError(e);
            }
        } finally {
            lastSyncNs = System.nanoTime();
        }
    }

    private void recordWriteError(IOException e) {
        if (FileDescriptors.isExhaustion(e)) {
            recordFault(
                    FileDescriptors.EXHAUSTED_STATE,
                    "the process ran out of file descriptors, with " + descriptors.describeLimit());
        } else {
            recordFault("disk-failing", "the disk refused a write: " + e);
        }
    }

    private void recordFault(String state, String cause) {
        if (isHealthy()) {
            LOG.error("Cannot use {}: {}", directory, cause);
        }
        fault = new Fault(state, System.nanoTime() + holdTime.toNanos());
        faultListener.accept(cause);
    }
}
