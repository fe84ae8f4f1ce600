package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.process.OpenDescriptors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Sums the resource usage of the processes in {@code procDirectory}. A process that exits meanwhile counts as 0. */
record ProcessUsage(Path procDirectory) {
    private static final Set<String> RESIDENT_FIELDS = Set.of("RssAnon", "RssShmem", "VmSwap");
    private static final Set<String> PROPORTIONAL_FIELDS = Set.of("Pss_Anon", "Pss_Shmem", "SwapPss");
    private static final Set<String> MACHINE_FIELDS = Set.of("AnonPages", "Shmem", "SwapTotal");
    private static final int KIB_PER_MIB = 1024;

    /**
     * Returns the memory that is not backed by files. A result up to {@code limitMib} may count a shared page once for
     * each process, because the exact figure needs a traversal of every page table.
     */
    long measureMemoryMib(int limitMib) {
        long upperBoundMib = listProcesses()
                        .mapToLong(process -> sumStatusFields(process, RESIDENT_FIELDS))
                        .sum()
                / KIB_PER_MIB;
        // The shared buffers of a database count once for each of its hundreds of processes, but only once for the
        // machine.
        upperBoundMib = Math.min(upperBoundMib, measureMachineMemoryMib());
        return upperBoundMib <= limitMib ? upperBoundMib : measureExactMemoryMib();
    }

    private static long measureMachineMemoryMib() {
        return readText(Path.of("/proc/meminfo"))
                .map(text -> (sumFields(text, MACHINE_FIELDS) - sumFields(text, Set.of("SwapFree"))) / KIB_PER_MIB)
                .orElse(Long.MAX_VALUE);
    }

    long measureExactMemoryMib() {
        return listProcesses().mapToLong(ProcessUsage::measureProportionalKib).sum() / KIB_PER_MIB;
    }

    long countThreads() {
        return listProcesses().mapToLong(ProcessUsage::countThreads).sum();
    }

    /** The directory has a link for each thread, besides the usual two. That is far cheaper to read than the status. */
    private static long countThreads(Path process) {
        try {
            return (int) Files.getAttribute(process.resolve("task"), "unix:nlink") - 2L;
        } catch (IOException _) {
            return 0;
        }
    }

    long countOpenFiles() {
        return listProcesses().mapToLong(OpenDescriptors::countDescriptors).sum();
    }

    /** Returns one descriptor for each file that is open but deleted. Such a file still occupies the disk. */
    Collection<Path> listDeletedFiles() {
        Map<Object, Path> descriptorsByFile = new HashMap<>();
        listProcesses()
                .map(process -> process.resolve("fd"))
                .flatMap(directory -> listNames(directory).map(directory::resolve))
                .forEach(descriptor ->
                        findDeletedFile(descriptor).ifPresent(key -> descriptorsByFile.put(key, descriptor)));
        return descriptorsByFile.values();
    }

    private static Optional<Object> findDeletedFile(Path descriptor) {
        try {
            String target = Files.readSymbolicLink(descriptor).toString();
            // A memory file has the same suffix.
            return target.endsWith(" (deleted)") && !target.startsWith("/memfd:")
                    ? Optional.ofNullable(Files.readAttributes(descriptor, BasicFileAttributes.class)
                            .fileKey())
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private Stream<Path> listProcesses() {
        return listNumberedEntries(procDirectory);
    }

    static Stream<Path> listNumberedEntries(Path directory) {
        return listNames(directory)
                .filter(name -> Character.isDigit(name.charAt(0)))
                .map(directory::resolve);
    }

    private static Stream<String> listNames(Path directory) {
        return Stream.ofNullable(directory.toFile().list()).flatMap(Arrays::stream);
    }

    private static long measureProportionalKib(Path process) {
        return readText(process.resolve("smaps_rollup"))
                .map(text -> sumFields(text, PROPORTIONAL_FIELDS))
                .orElseGet(() -> sumStatusFields(process, RESIDENT_FIELDS));
    }

    private static long sumStatusFields(Path process, Set<String> names) {
        return readText(process.resolve("status"))
                .map(text -> sumFields(text, names))
                .orElse(0L);
    }

    /** Parses lines such as {@code "RssAnon: 12 kB"}, other than the first. The kernel escapes a line break in a process's name. */
    private static long sumFields(String text, Set<String> names) {
        long sum = 0;
        for (String name : names) {
            int index = text.indexOf("\n" + name + ":");
            if (index >= 0) {
                String value = text.substring(index + name.length() + 2, text.indexOf(" kB", index));
                sum += Long.parseLong(value.strip());
            }
        }
        return sum;
    }

    private static Optional<String> readText(Path file) {
        try {
            return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
