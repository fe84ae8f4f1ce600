package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one namespace that are opened in advance, since event loops should not wait for the broker. Each costs a
 * descriptor, so a batch grows only when they have run out, and an idle namespace keeps only a few. Thread-safe.
 */
final class SpareSockets implements SocketSource {
    static final int MAX_BATCH_SIZE = 32;
    /** Enough for the connections of a restarted host without a pool. */
    static final int MAX_IDLE_COUNT = 4;

    /** Above this, descriptors limit the cells, and spare sockets would be a third of a cell's. No cell starts beside a load by then. */
    static final double SCARCE_DESCRIPTOR_USAGE = 0.6;

    private static final int MIN_BATCH_SIZE = 2;
    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(5);

    /** Opens and closes the sockets. */
    interface Provider {
        /** Blocks, and adds {@code count} descriptors to {@code sockets}, or some of them before it throws. */
        void openSockets(int count, Collection<Integer> sockets) throws IOException;

        void closeSocket(int socket);
    }

    private final Provider provider;
    private final BiConsumer<Runnable, Duration> scheduler;
    private final DoubleSupplier descriptorUsage;
    private final Queue<Integer> sockets = new ArrayDeque<>();
    /** Held during a refill, which must not block the callers that find a socket. */
    private final Object refillLock = new Object();

    private int batchSize = MIN_BATCH_SIZE;
    private boolean isUsedSinceIdleCheck;
    private boolean isIdleCheckScheduled;
    private boolean isRefillScheduled;
    private boolean isClosed;

    /**
     * @param scheduler runs a task on another thread after a delay
     * @param descriptorUsage returns the share of its limit on descriptors that the process uses
     */
    SpareSockets(Provider provider, BiConsumer<Runnable, Duration> scheduler, DoubleSupplier descriptorUsage) {
        this.descriptorUsage = descriptorUsage;
        this.provider = provider;
        this.scheduler = scheduler;
    }

    @Override
    public int takeSocket() throws IOException {
        Integer socket = pollSocket();
        while (socket == null) {
            growBatch();
            refillSockets();
            socket = pollSocket();
        }
        return socket;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        closeSocketsAbove(0);
    }

    private synchronized @Nullable Integer pollSocket() {
        Integer socket = sockets.poll();
        isUsedSinceIdleCheck = true;
        if (socket != null && needsSockets() && !isRefillScheduled) {
            isRefillScheduled = true;
            scheduler.accept(this::prefetchSockets, Duration.ZERO);
        }
        return socket;
    }

    private synchronized void growBatch() throws IOException {
        if (isClosed) {
            throw new IOException("the network namespace is closed");
        }
        batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE);
    }

    private void checkIdleness() {
        // A caller that takes a socket must not wait for the measurement.
        releaseSockets(descriptorUsage.getAsDouble() >= SCARCE_DESCRIPTOR_USAGE);
    }

    /** Unless descriptors are scarce, the batch size stays, so the next request restores the sockets in the background. */
    private synchronized void releaseSockets(boolean areDescriptorsScarce) {
        isIdleCheckScheduled = false;
        if (areDescriptorsScarce) {
            batchSize = MIN_BATCH_SIZE;
        }
        if (isUsedSinceIdleCheck && !areDescriptorsScarce) {
            isUsedSinceIdleCheck = false;
            scheduleIdleCheck();
        } else {
            closeSocketsAbove(Math.min(batchSize / 2, MAX_IDLE_COUNT));
        }
    }

    private synchronized void scheduleIdleCheck() {
        if (!isIdleCheckScheduled) {
            isIdleCheckScheduled = true;
            scheduler.accept(this::checkIdleness, IDLE_CHECK_INTERVAL);
        }
    }

    private void prefetchSockets() {
        synchronized (this) {
            isRefillScheduled = false;
        }
        try {
            refillSockets();
        } catch (IOException _) {
            // The caller that finds no spare socket meets the same failure, and reports it.
        }
    }

    private void refillSockets() throws IOException {
        synchronized (refillLock) {
            int count = computeRefillCount();
            List<Integer> newSockets = new ArrayList<>();
            try {
                if (count > 0) {
                    provider.openSockets(count, newSockets);
                }
            } finally {
                addSockets(newSockets);
            }
        }
    }

    private synchronized boolean needsSockets() {
        return !isClosed && sockets.size() < batchSize / 2;
    }

    private synchronized int computeRefillCount() {
        return needsSockets() ? batchSize : 0;
    }

    private synchronized void addSockets(List<Integer> newSockets) {
        sockets.addAll(newSockets);
        if (isClosed) {
            closeSocketsAbove(0);
        } else {
            scheduleIdleCheck();
        }
    }

    private synchronized void closeSocketsAbove(int count) {
        while (sockets.size() > count) {
            provider.closeSocket(sockets.remove());
        }
    }
}
