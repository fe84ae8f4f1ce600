package dev.effectcert.lab.agent;

import dev.effectcert.lab.node.FileDescriptors;
import dev.effectcert.supervisor.Machine;
import java.time.Duration;
import java.util.function.IntSupplier;

/** Counts the further hosts for which an agent has memory and file descriptors now. Thread-safe. */
public final class SpareHostMeter implements IntSupplier {
    public static final long MEMORY_BYTES_PER_HOST = 256 << 20;

    // The connections of the cells on the same agent still grow.
    private static final double MAX_DESCRIPTOR_USAGE = 0.7;
    // Counting the descriptors lists them, and the coordinator asks ten times a second.
    private static final long MAX_AGE_NS = Duration.ofSeconds(1).toNanos();

    private final Machine machine;
    private final FileDescriptors descriptors;
    private long expiryNs = System.nanoTime();
    private int hostCount;

    public SpareHostMeter(Machine machine, FileDescriptors descriptors) {
        this.machine = machine;
        this.descriptors = descriptors;
    }

    @Override
    public synchronized int getAsInt() {
        if (System.nanoTime() - expiryNs >= 0) {
            long freeCount = (long) (descriptors.limit() * (MAX_DESCRIPTOR_USAGE - machine.measureDescriptorUsage()));
            hostCount = Math.clamp(
                    machine.measureAvailableBytes() / MEMORY_BYTES_PER_HOST,
                    0,
                    new FileDescriptors(freeCount).computeMaxHosts());
            expiryNs = System.nanoTime() + MAX_AGE_NS;
        }
        return hostCount;
    }
}
