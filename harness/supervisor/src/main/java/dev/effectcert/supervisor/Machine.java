package dev.effectcert.supervisor;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.effectcert.supervisor.process.OpenDescriptors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/** The processors and the memory of a machine, or of the container on it. The default methods measure this one. */
public interface Machine {
    Machine CURRENT = new Machine() {};

    default int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Returns a meter of the share of processor time, from 0 to 1, that was used since its previous call. */
    default DoubleSupplier createLoadMeter() {
        String processorList = readLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow()
                .replaceAll(".*\\s", "");
        // The nice value is the 17th field after the command.
        boolean isNiced = readLines(Path.of("/proc/self/stat")).getFirst().matches(".*\\)( \\S+){16} [1-9].*");
        ProcessorLoad load = new ProcessorLoad(processorList, isNiced, () -> readLines(Path.of("/proc/stat")));
        // Only the bean knows a container's quota, but it ignores the affinity mask.
        return load.getProcessorCount() > getCoreCount() ? getSystem()::getCpuLoad : load;
    }

    /** Returns a meter of the factor, at least 1, by which scheduling delays slow down a host that computes. */
    default DoubleSupplier createSlowdownMeter() {
        return ProcessorSlowdown.INSTANCE;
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
        return (double) OpenDescriptors.countDescriptors(Path.of("/proc/self"))
                / getSystem().getMaxFileDescriptorCount();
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
        return readLines(file).stream()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static List<String> readLines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
