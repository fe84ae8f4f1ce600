package dev.effectcert.supervisor.process;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the children of a process from /proc. */
final class ChildLists {
    /** False without CONFIG_PROC_CHILDREN, and where hidepid hides init, which adopts orphans. */
    private static final boolean HAS_CHILDREN_FILES = Files.isReadable(Path.of("/proc/1/task/1/children"));

    private ChildLists() {}

    /** Includes every process that is a child of {@code parentPid} throughout the call. */
    static Set<Integer> listChildPids(int parentPid) {
        if (!HAS_CHILDREN_FILES) {
            return scanForChildPids(parentPid);
        }
        // The kernel can skip a child only if one that it has already listed is removed, which the next read shows.
        Set<Integer> pids = readChildrenFiles(parentPid);
        while (!pids.isEmpty()) {
            Set<Integer> laterPids = readChildrenFiles(parentPid);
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
                .flatMap(thread -> ProcessStat.readFile(threadDirectory.toPath().resolve(thread, "children")).stream())
                .flatMap(line -> Arrays.stream(line.split(" ")))
                .filter(pid -> !pid.isEmpty())
                .map(Integer::valueOf)
                .collect(Collectors.toSet());
    }
}
