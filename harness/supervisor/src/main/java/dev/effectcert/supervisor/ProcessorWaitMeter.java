package dev.effectcert.supervisor;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures for how many nanoseconds since its creation some processes were denied a processor, as the kernel accounts that. It is the
 * longest wait of one of their threads: its time in a run queue, plus the time that the hypervisor took from the processor on which it
 * was runnable at first. A thread that sleeps or is stopped has neither. Thread-safe.
 */
public final class ProcessorWaitMeter implements LongSupplier {
    // The second reading is on an event loop.
    private static final int MAX_THREAD_COUNT = 256;
    private static final int RUN_QUEUE_FIELD_INDEX = 1;
    private static final int STEAL_FIELD_INDEX = 8;
    private static final long NS_PER_TICK = 10_000_000;

    private final Path statFile;
    private final Map<ThreadStat, Long> startWaitsNs = new HashMap<>();
    private final Map<String, Long> startStealsNs;

    private record ThreadStat(Path directory, boolean isRunnable, int nice, boolean hasIdlePolicy, String processor) {
        // Of the fields after the command.
        private static final int NICE_INDEX = 16;
        private static final int PROCESSOR_INDEX = 36;
        private static final int POLICY_INDEX = 38;
        private static final String SCHED_IDLE = "5";

        static Optional<ThreadStat> readStat(Path directory) {
            return readFile(directory.resolve("stat"))
                    .map(text ->
                            text.substring(text.lastIndexOf(')') + 1).strip().split(" ", -1))
                    .filter(fields -> fields.length > POLICY_INDEX)
                    .map(fields -> new ThreadStat(
                            directory,
                            fields[0].equals("R"),
                            Integer.parseInt(fields[NICE_INDEX]),
                            fields[POLICY_INDEX].equals(SCHED_IDLE),
                            "cpu" + fields[PROCESSOR_INDEX]));
        }

        long readWaitNs() {
            return readFile(directory.resolve("schedstat"))
                    .map(text -> Long.parseLong(text.split(" ", -1)[RUN_QUEUE_FIELD_INDEX]))
                    .orElse(0L);
        }
    }

    /** {@code processDirectories} are in /proc. Threads that start later are left out. */
    public ProcessorWaitMeter(List<Path> processDirectories) {
        this(processDirectories, Path.of("/proc"));
    }

    ProcessorWaitMeter(List<Path> processDirectories, Path procDirectory) {
        statFile = procDirectory.resolve("stat");
        int ownNice = ThreadStat.readStat(procDirectory.resolve("self"))
                .map(ThreadStat::nice)
                .orElse(0);
        processDirectories.stream()
                .flatMap(process ->
                        Stream.ofNullable(process.resolve("task").toFile().listFiles()))
                .flatMap(Stream::of)
                .flatMap(thread -> ThreadStat.readStat(thread.toPath()).stream())
                // A thread that the engine has given a low priority waits by design.
                .filter(thread -> thread.nice() <= ownNice && !thread.hasIdlePolicy())
                .sorted(Comparator.comparing(thread -> !thread.isRunnable()))
                .limit(MAX_THREAD_COUNT)
                .forEach(thread -> startWaitsNs.put(thread, thread.readWaitNs()));
        startStealsNs = readStealsNs();
    }

    @Override
    public long getAsLong() {
        Map<String, Long> stealsNs = readStealsNs();
        stealsNs.replaceAll((processor, endNs) -> endNs - startStealsNs.getOrDefault(processor, endNs));
        long maxWaitNs = 0;
        for (Map.Entry<ThreadStat, Long> start : startWaitsNs.entrySet()) {
            ThreadStat thread = start.getKey();
            long stealNs = thread.isRunnable() ? stealsNs.getOrDefault(thread.processor(), 0L) : 0;
            maxWaitNs = Math.max(maxWaitNs, thread.readWaitNs() - start.getValue() + stealNs);
        }
        return maxWaitNs;
    }

    private Map<String, Long> readStealsNs() {
        Map<String, Long> stealsNs = new HashMap<>();
        readFile(statFile).stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                .map(line -> line.split(" ", -1))
                .forEach(fields -> stealsNs.put(fields[0], NS_PER_TICK * Long.parseLong(fields[STEAL_FIELD_INDEX])));
        return stealsNs;
    }

    private static Optional<String> readFile(Path file) {
        try {
            return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1))
                    .filter(text -> !text.isEmpty());
        } catch (IOException _) {
            // The thread has exited, or the kernel keeps no such account.
            return Optional.empty();
        }
    }
}
