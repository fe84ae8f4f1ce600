package dev.effectcert.supervisor.process;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the children of a process from /proc. */
final class ChildLists {
    /** False without CONFIG_PROC_CHILDREN, and where hidepid hides init, which adopts orphans. */
    private static final boolean HAS_CHILDREN_FILES = Files.isReadable(Path.of("/proc/1/task/1/children"));

    private ChildLists() {}

    /** Includes every process that is a child of {@code parentPid} throughout the call. */
    static Set<Integer> listChildPids(int parentPid) {
        return HAS_CHILDREN_FILES ? readUntilComplete(() -> readChildrenFiles(parentPid)) : scanForChildPids(parentPid);
    }

    /**
     * Includes every orphan that {@code adopterPid} has adopted. The kernel gives those to the first thread that is not exiting, so
     * the lists of the other threads, of which a JVM has a hundred, are rarely needed.
     */
    static Set<Integer> listAdoptedPids(int adopterPid) {
        if (HAS_CHILDREN_FILES) {
            Path mainThread = Path.of("/proc/" + adopterPid + "/task/" + adopterPid);
            Set<Integer> pids =
                    readUntilComplete(() -> streamChildPids(mainThread).collect(Collectors.toSet()));
            if (!ProcessStat.isExiting(mainThread)) {
                return pids;
            }
        }
        return listChildPids(adopterPid);
    }

    private static Set<Integer> readUntilComplete(Supplier<Set<Integer>> reader) {
        // The kernel can skip a child only if one that it has already listed is removed, which the next read shows.
        Set<Integer> pids = reader.get();
        while (!pids.isEmpty()) {
            Set<Integer> laterPids = reader.get();
            if (laterPids.containsAll(pids)) {
                return pids;
            }
            pids = laterPids;
        }
        return pids;
    }

    static Set<Integer> scanForChildPids(int parentPid) {
        return ProcessStat.readEntries(new File("/proc")).stream()
                .filter(process -> process.parentPid() == parentPid)
                .map(ProcessStat::pid)
                .collect(Collectors.toSet());
    }

    private static Set<Integer> readChildrenFiles(int parentPid) {
        File threadDirectory = new File("/proc/" + parentPid + "/task");
        return ProcessStat.streamIds(threadDirectory)
                .flatMap(thread -> streamChildPids(threadDirectory.toPath().resolve(thread)))
                .collect(Collectors.toSet());
    }

    private static Stream<Integer> streamChildPids(Path thread) {
        return ProcessStat.readFile(thread.resolve("children")).stream()
                .flatMap(line -> Arrays.stream(line.split(" ")))
                .filter(pid -> !pid.isEmpty())
                .map(Integer::valueOf);
    }
}
