package dev.effectcert.supervisor;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;

/**
 * Measures by which factor scheduling delays slow down a thread that computes. The load cannot show that, since it is 1 for any
 * length of the run queue. Each call starts a measurement, and returns the previous one. Thread-safe.
 */
final class ProcessorSlowdown implements DoubleSupplier {
    // The scheduler favours a thread that has slept, so a shorter probe shows too little.
    private static final long PROBE_NS = Duration.ofMillis(5).toNanos();

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile double slowdown = 1;

    @Override
    public double getAsDouble() {
        if (isProbing.compareAndSet(false, true)) {
            Thread.ofPlatform().daemon().name("slowdown-probe").start(this::runProbe);
        }
        return slowdown;
    }

    private void runProbe() {
        long startNs = System.nanoTime();
        long startProcessorNs = threads.getCurrentThreadCpuTime();
        long usedNs;
        do {
            usedNs = threads.getCurrentThreadCpuTime() - startProcessorNs;
        } while (usedNs < PROBE_NS);
        slowdown = Math.max(1, (double) (System.nanoTime() - startNs) / usedNs);
        isProbing.set(false);
    }
}
