package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a sandbox's threads that never sleep on half of the processors, while there are enough of them to starve the agent
 * and its other runs. A lower priority would have no effect between sessions where the kernel groups by session. Not
 * thread-safe.
 */
final class BusyThreadLimiter {
    private static final int MAX_BUSY_THREADS_PER_PROCESSOR = 2;
    private static final int MAX_BUSY_INTERVALS = 4;
    private static final int MASK_BYTES = 1024;
    private static final Pattern RUNNABLE_STATUS =
            Pattern.compile("\nState:\tR.*\nvoluntary_ctxt_switches:\t(\\d+)", Pattern.DOTALL);
    private static final Pattern RUNNABLE_COUNT = Pattern.compile("(\\d+)/");

    private final Optional<Path> pidNamespace;
    private final int maxBusyCount;
    private final Map<Integer, BitSet> originalMasksByThread = new HashMap<>();
    private final Map<Integer, Integer> busyIntervalsByThread = new HashMap<>();
    private Map<Integer, Long> sleepCountsByThread = Map.of();

    BusyThreadLimiter(long initPid) {
        this(initPid, MAX_BUSY_THREADS_PER_PROCESSOR * Runtime.getRuntime().availableProcessors());
    }

    /** {@code memberPid} is any process in the sandbox's PID namespace. */
    BusyThreadLimiter(long memberPid, int maxBusyCount) {
        this.maxBusyCount = maxBusyCount;
        // If the sandbox has ended already, the pid may belong to a process of the machine.
        pidNamespace = findPidNamespace(Path.of("/proc/" + memberPid))
                .filter(namespace -> !findPidNamespace(Path.of("/proc/self")).equals(Optional.of(namespace)));
    }

    /** A thread is busy if it has not slept since the previous call. Returns whether too many have been busy in several calls. */
    boolean updateAffinities() {
        BitSet processors = getAffinity(ProcessHandle.current().pid());
        Map<Integer, Long> previousCounts = sleepCountsByThread;
        sleepCountsByThread = countRunnableThreadsOfMachine() > maxBusyCount ? readSleepCounts() : Map.of();
        Set<Integer> busyThreads = new HashSet<>();
        sleepCountsByThread.forEach((thread, count) -> {
            if (count.equals(previousCounts.get(thread))) {
                busyThreads.add(thread);
            }
        });
        if (busyThreads.size() <= maxBusyCount) {
            busyThreads.clear();
        }
        originalMasksByThread.forEach((thread, mask) -> {
            if (!busyThreads.contains(thread) && isInSandbox(Path.of("/proc/" + thread))) {
                setAffinity(thread, mask);
            }
        });
        originalMasksByThread.keySet().retainAll(busyThreads);
        BitSet half = new BitSet();
        processors.stream().skip(processors.cardinality() / 2).forEach(half::set);
        for (int thread : busyThreads) {
            originalMasksByThread.putIfAbsent(thread, getAffinity(thread));
            setAffinity(thread, half);
            busyIntervalsByThread.merge(thread, 1, Integer::sum);
        }
        busyIntervalsByThread.keySet().retainAll(busyThreads);
        return busyIntervalsByThread.values().stream()
                        .filter(count -> count > MAX_BUSY_INTERVALS)
                        .count()
                > maxBusyCount;
    }

    /** Reads the runnable threads from the machine's /proc, because the ids in the sandbox's are not valid here. */
    private Map<Integer, Long> readSleepCounts() {
        Map<Integer, Long> counts = new HashMap<>();
        ProcessUsage.listNumberedEntries(Path.of("/proc"))
                .filter(this::isInSandbox)
                .flatMap(process -> ProcessUsage.listNumberedEntries(process.resolve("task")))
                .forEach(thread -> {
                    Matcher status = RUNNABLE_STATUS.matcher(readFile(thread.resolve("status")));
                    if (status.find()) {
                        counts.put(Integer.valueOf(thread.toFile().getName()), Long.valueOf(status.group(1)));
                    }
                });
        return counts;
    }

    private boolean isInSandbox(Path process) {
        Optional<Path> namespace = findPidNamespace(process);
        return namespace.isPresent() && namespace.equals(pidNamespace);
    }

    private static Optional<Path> findPidNamespace(Path process) {
        try {
            return Optional.of(Files.readSymbolicLink(process.resolve("ns/pid")));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static int countRunnableThreadsOfMachine() {
        Matcher count = RUNNABLE_COUNT.matcher(readFile(Path.of("/proc/loadavg")));
        return count.find() ? Integer.parseInt(count.group(1)) : Integer.MAX_VALUE;
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    /** The mask is empty if the thread has exited. */
    private static BitSet getAffinity(long thread) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES);
            Libc.callFunction("sched_getaffinity", thread, MASK_BYTES, mask.address());
            return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_BYTE));
        } catch (IOException _) {
            return new BitSet();
        }
    }

    private static void setAffinity(int thread, BitSet processors) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(ValueLayout.JAVA_BYTE, processors.toByteArray());
            Libc.callFunction("sched_setaffinity", thread, mask.byteSize(), mask.address());
        } catch (IOException _) {
            // The thread has exited.
        }
    }
}
