package dev.effectcert.supervisor;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The processors and the memory of a machine, or of the container on it. The default methods measure this one. */
public interface Machine {
    Machine CURRENT = new Machine() {};

    default int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Returns the share of processor time, from 0 to 1, that was used since the previous call in this process. */
    default double measureProcessorLoad() {
        return getSystem().getCpuLoad();
    }

    default long measureAvailableBytes() {
        // The bean reflects a container's limit, but its free size leaves out reclaimable page cache.
        UnixOperatingSystemMXBean system = getSystem();
        long availableBytes = readMemoryField("MemAvailable");
        return system.getTotalMemorySize() < readMemoryField("MemTotal")
                ? Math.min(availableBytes, system.getFreeMemorySize() + readContainerCacheBytes())
                : availableBytes;
    }

    /** Returns the share of this process's limit on open files that is in use. */
    default double measureDescriptorUsage() {
        return (double) getSystem().getOpenFileDescriptorCount() / getSystem().getMaxFileDescriptorCount();
    }

    private static UnixOperatingSystemMXBean getSystem() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    }

    private static long readMemoryField(String name) {
        return readField(Path.of("/proc/meminfo"), name + ":") * 1024;
    }

    /** One of the two files exists, by the version of cgroups. */
    private static long readContainerCacheBytes() {
        return Stream.of("memory.stat", "memory/memory.stat")
                .map(Path.of("/sys/fs/cgroup")::resolve)
                .filter(Files::exists)
                .mapToLong(file -> readField(file, "inactive_file ") + readField(file, "active_file "))
                .sum();
    }

    private static long readField(Path file, String prefix) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(prefix))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
