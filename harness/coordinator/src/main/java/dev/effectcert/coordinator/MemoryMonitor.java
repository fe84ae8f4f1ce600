package dev.effectcert.coordinator;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reports once that this process may run out of memory. Neither the JVM nor the kernel lets it record that afterwards, so the
 * report comes shortly before. A process that is killed after it counts as crashed, so it must not come while the work still fits.
 */
public final class MemoryMonitor implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 20;
    private static final long MIN_AVAILABLE_BYTES = 512L << 20;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("memory-monitor").factory());

    /** An exception of {@code shortageListener} is ignored. */
    MemoryMonitor(LongSupplier availableBytes, Runnable shortageListener) {
        var _ = executor.submit(() -> {
            while (!HeapLimitedEvidence.isHeapFull() && !isMachineMemoryLow(availableBytes.getAsLong())) {
                if (closed.await(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    return false;
                }
            }
            shortageListener.run();
            return true;
        });
    }

    /** Waits for a call of the listener that has begun. */
    @Override
    public void close() {
        closed.countDown();
        executor.close();
    }

    /** Returns whether the machine is nearly full, and would run out before the used heap has doubled or reached its limit. */
    static boolean isMachineMemoryLow(long availableBytes) {
        Runtime runtime = Runtime.getRuntime();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        return availableBytes < Math.min(MIN_AVAILABLE_BYTES, Math.min(usedBytes, runtime.maxMemory() - usedBytes));
    }
}
