package dev.effectcert.supervisor.process;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Lists the processes of the machine. With hundreds of cells, scans follow each other closely, and reading every stat file
 * each time would take several cores. Not thread-safe.
 */
final class ProcessScanner {
    /** The kernel allocates pids cyclically, so one that two such close scans list has not been reused between them. */
    private static final Duration MAX_SCAN_INTERVAL = Duration.ofMillis(500);

    private final Supplier<Set<Integer>> pidLister;
    private final IntFunction<Optional<ProcessStat>> statReader;
    private final LongSupplier clockNs;
    private Map<Integer, ProcessStat> lastScan = Map.of();
    private long lastScanStartNs;

    ProcessScanner(
            Supplier<Set<Integer>> pidLister, IntFunction<Optional<ProcessStat>> statReader, LongSupplier clockNs) {
        this.pidLister = pidLister;
        this.statReader = statReader;
        this.clockNs = clockNs;
        lastScanStartNs = clockNs.getAsLong();
    }

    /**
     * Returns the processes of a scan that began after {@code requestNs}. An entry may be older: its parent still exists, and
     * its session is one that the process has been in.
     */
    Collection<ProcessStat> scanProcesses(long requestNs) {
        if (lastScanStartNs - requestNs <= 0) {
            long startNs = clockNs.getAsLong();
            Set<Integer> pids = pidLister.get();
            Map<Integer, ProcessStat> recentScan =
                    clockNs.getAsLong() - lastScanStartNs <= MAX_SCAN_INTERVAL.toNanos() ? lastScan : Map.of();
            lastScan = pids.stream()
                    .flatMap(pid -> Optional.ofNullable(recentScan.get(pid))
                            .filter(process -> pids.contains(process.parentPid()))
                            .or(() -> statReader.apply(pid))
                            .stream())
                    .collect(Collectors.toUnmodifiableMap(ProcessStat::pid, process -> process));
            lastScanStartNs = startNs;
        }
        return lastScan.values();
    }
}
