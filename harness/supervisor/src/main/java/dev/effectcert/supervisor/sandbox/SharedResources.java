package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.Machine;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the run that uses most of the machine's memory, disk or processors when those run out, so that the other runs continue. The
 * limits of the runs do not prevent this, because their sum may exceed the machine. Thread-safe.
 */
final class SharedResources {
    private static final Logger LOG = LoggerFactory.getLogger(SharedResources.class);
    /** With less, a write of another run may have failed already. */
    private static final long MIN_INTACT_DISK_BYTES = 32 << 20;

    private final Machine machine;
    private final long reservedMemoryMib;
    private final Set<NamespaceSandbox> sandboxes = ConcurrentHashMap.newKeySet();

    private record Usage(NamespaceSandbox sandbox, long mib) {}

    SharedResources(Machine machine, long reservedMemoryMib) {
        this.machine = machine;
        this.reservedMemoryMib = reservedMemoryMib;
    }

    void addSandbox(NamespaceSandbox sandbox) {
        sandboxes.add(sandbox);
    }

    void removeSandbox(NamespaceSandbox sandbox) {
        sandboxes.remove(sandbox);
    }

    /** The kernel would kill the largest process, which may belong to any run. */
    synchronized void checkMemory() {
        if (sandboxes.size() < 2) {
            return;
        }
        long availableMib = machine.measureAvailableBytes() >> 20;
        if (availableMib < reservedMemoryMib) {
            findHeaviest(monitor -> monitor.measureMemoryMib(reservedMemoryMib), reservedMemoryMib)
                    .ifPresent(heaviest -> heaviest.sandbox()
                            .failRun("the machine has %d MiB of memory available, and this run used the most, %d MiB"
                                    .formatted(availableMib, heaviest.mib())));
        }
    }

    /** Even on half of the processors, busy loops delay every thread that the kernel places beside them. */
    synchronized void stopBusyRun(NamespaceSandbox sandbox) {
        if (sandboxes.size() > 1 && sandboxes.contains(sandbox) && !sandbox.hasStartingProcess()) {
            sandbox.failRun("this run's threads that never sleep outnumber the processors, which other runs need too");
        }
    }

    /** Returns whether it has restored {@code minFreeBytes} before any other run can have lacked space. */
    synchronized boolean reclaimDiskSpace(LongSupplier freeBytes, long minFreeBytes) {
        long initialBytes = freeBytes.getAsLong();
        NamespaceSandbox sandbox = findHeaviest(ResourceMonitor::getDataMib, minFreeBytes >> 20)
                .map(Usage::sandbox)
                .orElse(null);
        if (sandbox == null || initialBytes >= minFreeBytes) {
            return false;
        }
        sandbox.failRun("the disk has %d free bytes, and this run used the most, %d MiB"
                .formatted(initialBytes, sandbox.getMonitor().getDataMib()));
        if (Math.min(initialBytes, freeBytes.getAsLong()) < MIN_INTACT_DISK_BYTES) {
            return false;
        }
        try {
            sandbox.deleteData();
        } catch (IOException e) {
            LOG.warn("Cannot delete the data of a stopped run", e);
        }
        return freeBytes.getAsLong() >= minFreeBytes;
    }

    /** Returns empty if only one run is active, or if the heaviest uses below {@code minUsageMib}, which would free too little. */
    private Optional<Usage> findHeaviest(ToLongFunction<ResourceMonitor> usageMib, long minUsageMib) {
        return sandboxes.stream()
                .map(sandbox -> new Usage(sandbox, usageMib.applyAsLong(sandbox.getMonitor())))
                .max(Comparator.comparingLong(Usage::mib))
                .filter(usage -> sandboxes.size() > 1 && usage.mib() >= minUsageMib);
    }
}
