package dev.effectcert.coordinator;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reports once that this process may run out of memory. Neither the JVM nor the kernel lets it record that afterwards, so the
 * report comes while half of the memory is left.
 */
public final class MemoryMonitor implements AutoCloseable {
    private static final long POLL_INTERVAL_MS = 20;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("memory-monitor").factory());

    /** An exception of {@code shortageListener} is ignored. */
    MemoryMonitor(LongSupplier availableBytes, Runnable shortageListener) {
        var _ = executor.submit(() -> {
            while (!isHeapLow() && !isMachineMemoryLow(availableBytes.getAsLong())) {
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

    /** Only the old generation supports a usage threshold. The others hold mostly garbage. */
    private static boolean isHeapLow() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .map(MemoryPoolMXBean::getUsage)
                .anyMatch(usage -> usage.getUsed() > usage.getMax() / 2);
    }

    /** Returns whether the machine would run out before the used heap has doubled or reached its limit. */
    static boolean isMachineMemoryLow(long availableBytes) {
        Runtime runtime = Runtime.getRuntime();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        return availableBytes < Math.min(usedBytes, runtime.maxMemory() - usedBytes);
    }
}
