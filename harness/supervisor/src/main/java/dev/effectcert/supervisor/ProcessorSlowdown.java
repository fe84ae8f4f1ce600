package dev.effectcert.supervisor;

import dev.effectcert.supervisor.namespace.HelperProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures by which factor scheduling delays slow down a host that computes. The load cannot show that, since it is 1 for any
 * length of the run queue. Each call starts a measurement, and returns the previous one. Thread-safe.
 */
final class ProcessorSlowdown implements DoubleSupplier {
    static final ProcessorSlowdown INSTANCE = new ProcessorSlowdown();

    private static final Logger LOG = LoggerFactory.getLogger(ProcessorSlowdown.class);
    private static final int MAX_HEAP_MIB = 16;

    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("slowdown-probe").factory());
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile double slowdown = 1;

    /** Confined to {@link #executor}. Like a host, it has a session of its own, and not the weight of the agent's. */
    private @Nullable HelperProcess probe;

    private ProcessorSlowdown() {}

    @Override
    public double getAsDouble() {
        if (isProbing.compareAndSet(false, true)) {
            executor.execute(this::runProbe);
        }
        return slowdown;
    }

    private void runProbe() {
        try {
            if (probe == null) {
                probe = new HelperProcess(
                        "the slowdown probe", List.of("/usr/bin/setsid"), SlowdownProbe.class, MAX_HEAP_MIB);
            }
            slowdown = Double.parseDouble(probe.sendRequest(""));
        } catch (IOException e) {
            LOG.warn("Cannot measure scheduling delays: {}", e.getMessage());
            probe = null;
        } finally {
            isProbing.set(false);
        }
    }
}
