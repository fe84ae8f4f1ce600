package dev.effectcert.supervisor.process;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Finds the processes of a group by following the kernel's lists of children. Nothing is cached between calls, because a pid
 * can name another process at any time. The cost grows with the group and the machine's orphans, not with all its processes.
 */
public final class ProcessTable {
    /** An orphan is adopted by init, by a subreaper among this JVM's ancestors, or by a sandbox's init. */
    private static final Set<Integer> ADOPTER_PIDS = findAdopterPids();

    private static final long OWN_START_TIME = ProcessStat.findProcess(
                    Math.toIntExact(ProcessHandle.current().pid()))
            .orElseThrow()
            .startTime();

    private final Map<Integer, ProcessStat> members = new HashMap<>();

    private ProcessTable() {}

    /** Registers the init process of a PID namespace in which groups run. */
    public static void addAdopter(ProcessHandle init) {
        ADOPTER_PIDS.add(Math.toIntExact(init.pid()));
    }

    public static void removeAdopter(ProcessHandle init) {
        ADOPTER_PIDS.remove(Math.toIntExact(init.pid()));
    }

    /**
     * Returns the leader, {@code knownMembers}, the orphans that have {@code marker} or are in a member's session, and the
     * descendants of all these. A process that has {@code leaderPid} but not {@code leaderStartTime} is unrelated.
     */
    static List<ProcessStat> findMembers(
            int leaderPid, long leaderStartTime, GroupMarker marker, List<ProcessStat> knownMembers) {
        ProcessTable table = new ProcessTable();
        Optional<ProcessStat> pidOwner = ProcessStat.findProcess(leaderPid);
        pidOwner.filter(process -> process.startTime() == leaderStartTime).ifPresent(table::addTree);
        knownMembers.forEach(member -> member.readAgain().ifPresent(table::addTree));
        // The kernel reuses the pid of an exited leader only once its session is empty.
        table.addOrphans(
                marker, Math.max(OWN_START_TIME, leaderStartTime), pidOwner.isEmpty() ? Set.of(leaderPid) : Set.of());
        return table.members.values().stream()
                .sorted(Comparator.comparingInt(ProcessStat::pid))
                .toList();
    }

    private void addTree(ProcessStat root) {
        Deque<ProcessStat> pending = new ArrayDeque<>(List.of(root));
        for (ProcessStat process = pending.poll(); process != null; process = pending.poll()) {
            int parentPid = process.pid();
            if (members.putIfAbsent(parentPid, process) == null) {
                ChildLists.listChildPids(parentPid).stream()
                        .flatMap(pid -> ProcessStat.findProcess(pid).stream())
                        .filter(child -> child.parentPid() == parentPid)
                        .forEach(pending::add);
            }
        }
    }

    /** A member that exits meanwhile leaves further orphans, so this ends only with a pass that finds nothing new. */
    private void addOrphans(GroupMarker marker, long minStartTime, Set<Integer> leaderlessSessions) {
        Set<Integer> examinedPids = new HashSet<>();
        Set<ProcessStat> candidates = new HashSet<>();
        boolean changed = true;
        while (changed) {
            changed = false;
            for (int adopterPid : ADOPTER_PIDS) {
                for (int pid : ChildLists.listAdoptedPids(adopterPid)) {
                    if (!members.containsKey(pid) && examinedPids.add(pid)) {
                        Optional<ProcessStat> orphan = ProcessStat.findProcess(pid);
                        if (orphan.isEmpty() || orphan.get().startTime() >= minStartTime) {
                            changed = true;
                            orphan.ifPresent(candidates::add);
                            orphan.filter(marker::marksProcess).ifPresent(this::addTree);
                        }
                    }
                }
            }
            for (ProcessStat orphan : candidates) {
                if (!members.containsKey(orphan.pid())
                        && (members.containsKey(orphan.sessionId())
                                || leaderlessSessions.contains(orphan.sessionId()))) {
                    addTree(orphan);
                    changed = true;
                }
            }
        }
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
