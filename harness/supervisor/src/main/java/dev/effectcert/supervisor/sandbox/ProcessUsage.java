package dev.effectcert.supervisor.sandbox;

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
        return upperBoundMib <= limitMib ? upperBoundMib : measureExactMemoryMib();
    }

    long measureExactMemoryMib() {
        return listProcesses().mapToLong(ProcessUsage::measureProportionalKib).sum() / KIB_PER_MIB;
    }

    long countThreads() {
        return listProcesses()
                .mapToLong(process -> sumStatusFields(process, Set.of("Threads")))
                .sum();
    }

    long countOpenFiles() {
        return listProcesses()
                .mapToLong(process -> listNames(process.resolve("fd")).count())
                .sum();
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
        return sumFields(process.resolve("smaps_rollup"), PROPORTIONAL_FIELDS)
                .orElseGet(() -> sumStatusFields(process, RESIDENT_FIELDS));
    }

    private static long sumStatusFields(Path process, Set<String> names) {
        return sumFields(process.resolve("status"), names).orElse(0L);
    }

    /** Parses lines such as {@code "RssAnon: 12 kB"}. The result is empty if {@code file} is missing or unreadable. */
    private static Optional<Long> sumFields(Path file, Set<String> names) {
        try {
            return Optional.of(Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
                    .map(line -> line.split(":", 2))
                    .filter(field -> field.length == 2 && names.contains(field[0]))
                    .mapToLong(field -> Long.parseLong("0" + field[1].replaceAll("\\D", "")))
                    .sum());
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
