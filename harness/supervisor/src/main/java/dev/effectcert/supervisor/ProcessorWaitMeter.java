package dev.effectcert.supervisor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures for how many nanoseconds since its creation some processes were denied a processor, as the kernel accounts that: the
 * longest time that one of their threads spent in a run queue, plus the most that the hypervisor took from one processor. A thread that
 * sleeps or is stopped waits in no queue. Thread-safe.
 */
public final class ProcessorWaitMeter implements LongSupplier {
    private static final int RUN_QUEUE_FIELD_INDEX = 1;
    private static final int STEAL_FIELD_INDEX = 8;
    private static final long NS_PER_TICK = 10_000_000;

    private final Path statFile;
    private final Map<Path, Long> startWaitsNs = new HashMap<>();
    private final Map<String, Long> startStealsNs;

    /** {@code processDirectories} are in /proc. Threads that start later are left out. */
    public ProcessorWaitMeter(List<Path> processDirectories) {
        this(processDirectories, Path.of("/proc/stat"));
    }

    ProcessorWaitMeter(List<Path> processDirectories, Path statFile) {
        this.statFile = statFile;
        for (Path process : processDirectories) {
            Path threads = process.resolve("task");
            for (String thread : Objects.requireNonNullElse(threads.toFile().list(), new String[0])) {
                Path file = threads.resolve(thread).resolve("schedstat");
                startWaitsNs.put(file, readWaitNs(file));
            }
        }
        startStealsNs = readStealsNs();
    }

    @Override
    public long getAsLong() {
        long waitNs = startWaitsNs.entrySet().stream()
                .mapToLong(start -> readWaitNs(start.getKey()) - start.getValue())
                .reduce(0, Math::max);
        long stealNs = readStealsNs().entrySet().stream()
                .mapToLong(end -> end.getValue() - startStealsNs.getOrDefault(end.getKey(), end.getValue()))
                .reduce(0, Math::max);
        return waitNs + stealNs;
    }

    private static long readWaitNs(Path file) {
        return readRows(file)
                .mapToLong(fields -> Long.parseLong(fields[RUN_QUEUE_FIELD_INDEX]))
                .sum();
    }

    private Map<String, Long> readStealsNs() {
        Map<String, Long> stealsNs = new HashMap<>();
        readRows(statFile)
                .filter(fields -> fields[0].startsWith("cpu") && !fields[0].equals("cpu"))
                .forEach(fields -> stealsNs.put(fields[0], NS_PER_TICK * Long.parseLong(fields[STEAL_FIELD_INDEX])));
        return stealsNs;
    }

    private static Stream<String[]> readRows(Path file) {
        try {
            return Files.readAllLines(file).stream().map(line -> line.split(" ", STEAL_FIELD_INDEX + 2));
        } catch (IOException _) {
            // The thread has exited, or the kernel keeps no such account.
            return Stream.empty();
        }
    }
}
