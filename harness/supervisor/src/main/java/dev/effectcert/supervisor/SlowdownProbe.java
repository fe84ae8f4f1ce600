package dev.effectcert.supervisor;

import dev.effectcert.supervisor.namespace.HelperProcess;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/** The {@link HelperProcess} of {@link ProcessorSlowdown}. For each request it computes briefly, and returns wall time over processor time. */
public final class SlowdownProbe {
    // The scheduler favours a thread that has slept, so a shorter probe shows too little.
    private static final long PROBE_NS = Duration.ofMillis(5).toNanos();

    private SlowdownProbe() {}

    public static void main(String[] arguments) throws IOException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        HelperProcess.serveRequests(_ -> Double.toString(measureSlowdown(threads)));
    }

    private static double measureSlowdown(ThreadMXBean threads) {
        long startNs = System.nanoTime();
        long startProcessorNs = threads.getCurrentThreadCpuTime();
        long usedNs;
        do {
            usedNs = threads.getCurrentThreadCpuTime() - startProcessorNs;
        } while (usedNs < PROBE_NS);
        return Math.max(1, (double) (System.nanoTime() - startNs) / usedNs);
    }
}
