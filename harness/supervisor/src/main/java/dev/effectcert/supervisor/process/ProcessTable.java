package dev.effectcert.supervisor.process;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds the processes of a group in /proc. Concurrent callers share one scan. */
public final class ProcessTable {
    /** An orphan is adopted by init, by a subreaper among this JVM's ancestors, or by a sandbox's init. */
    private static final Set<Integer> ADOPTER_PIDS = findAdopterPids();

    private static final long OWN_START_TIME = ProcessStat.findProcess(
                    Math.toIntExact(ProcessHandle.current().pid()))
            .orElseThrow()
            .startTime();
    private static final ProcessScanner SCANNER =
            new ProcessScanner(ProcessStat::listPids, ProcessStat::findProcess, System::nanoTime);

    private ProcessTable() {}

    /** Registers the init process of a PID namespace in which groups run. */
    public static void addAdopter(ProcessHandle init) {
        ADOPTER_PIDS.add(Math.toIntExact(init.pid()));
    }

    public static void removeAdopter(ProcessHandle init) {
        ADOPTER_PIDS.remove(Math.toIntExact(init.pid()));
    }

    /**
     * Returns the leader, {@code knownMembers}, the orphans that have {@code marker}, and, transitively, their children and
     * the processes in their sessions. A process that has {@code leaderPid} but not {@code leaderStartTime} is unrelated.
     */
    static List<ProcessStat> findMembers(
            int leaderPid, long leaderStartTime, GroupMarker marker, List<ProcessStat> knownMembers) {
        List<ProcessStat> processes = scanProcesses(System.nanoTime());
        Set<Integer> pids = new HashSet<>();
        // The kernel reuses the pid of an exited leader only once its session is empty.
        if (processes.stream()
                .noneMatch(process -> process.pid() == leaderPid && process.startTime() != leaderStartTime)) {
            pids.add(leaderPid);
        }
        for (ProcessStat process : processes) {
            if (knownMembers.stream().anyMatch(process::isSameProcess)
                    || (ADOPTER_PIDS.contains(process.parentPid()) && marker.marksProcess(process))) {
                pids.add(process.pid());
            }
        }
        boolean changed = true;
        while (changed) {
            changed = false;
            for (ProcessStat process : processes) {
                if (pids.contains(process.parentPid()) || pids.contains(process.sessionId())) {
                    changed |= pids.add(process.pid());
                }
            }
        }
        return processes.stream()
                .filter(process -> pids.contains(process.pid()))
                .sorted(Comparator.comparingInt(ProcessStat::pid))
                .flatMap(process -> ProcessStat.findProcess(process.pid()).filter(process::isSameProcess).stream())
                .toList();
    }

    /** Returns the processes that are no older than this JVM, from a scan that began after {@code requestNs}. */
    private static synchronized List<ProcessStat> scanProcesses(long requestNs) {
        return SCANNER.scanProcesses(requestNs).stream()
                .filter(process -> process.startTime() >= OWN_START_TIME)
                .toList();
    }

    private static Set<Integer> findAdopterPids() {
        Set<Integer> pids = ConcurrentHashMap.newKeySet();
        pids.add(1);
        Stream.iterate(
                        ProcessHandle.current().parent(),
                        Optional::isPresent,
                        process -> process.flatMap(ProcessHandle::parent))
                .forEach(process ->
                        pids.add(Math.toIntExact(process.orElseThrow().pid())));
        return pids;
    }
}
