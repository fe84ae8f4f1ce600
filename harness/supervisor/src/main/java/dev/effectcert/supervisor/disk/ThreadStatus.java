package dev.effectcert.supervisor.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** What /proc shows of a thread that waits for a sync. */
record ThreadStatus(int threadId, int processId, long flags, boolean isKilled) {
    private static final Pattern PROCESS_ID = Pattern.compile("(?m)^Tgid:\\s*(\\d+)");
    private static final Pattern PENDING_SIGNALS = Pattern.compile("(?m)^(?:Sig|Shd)Pnd:\\s*(\\p{XDigit}+)");
    private static final long SIGKILL_MASK = 1 << 8;

    /** The index in /proc/PID/stat, among the fields after the command's name. */
    private static final int FLAGS_INDEX = 6;

    private static final long PF_IO_WORKER = 0x10;
    private static final long PF_KTHREAD = 0x200000;

    /** The numbers of fsync, fdatasync, msync and the five calls that write. */
    private static final Map<String, Set<String>> SYNCHRONOUS_CALLS = Map.of(
            "amd64", Set.of("74", "75", "26", "1", "18", "20", "296", "328"),
            "aarch64", Set.of("82", "83", "227", "64", "68", "66", "70", "287"));

    /** Returns empty if the thread has ended, or is outside this PID namespace. */
    static Optional<ThreadStatus> readStatus(int threadId) {
        return readFile(threadId, "status")
                .flatMap(status -> readFile(threadId, "stat")
                        .map(stat -> new ThreadStatus(
                                threadId,
                                Integer.parseInt(PROCESS_ID
                                        .matcher(status)
                                        .results()
                                        .findFirst()
                                        .orElseThrow()
                                        .group(1)),
                                Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2)
                                        .split(" ", -1)[FLAGS_INDEX]),
                                PENDING_SIGNALS.matcher(status).results().anyMatch(ThreadStatus::containsSigkill))));
    }

    boolean isKernelThread() {
        return (flags & PF_KTHREAD) != 0;
    }

    /** Returns whether only the return of its system call reports the sync, unlike with AIO and io_uring. False while it is not asleep. */
    boolean isInSynchronousCall() {
        return (flags & (PF_KTHREAD | PF_IO_WORKER)) == 0
                && readFile(threadId, "syscall")
                        .map(line -> line.split(" ", 2)[0])
                        .filter(SYNCHRONOUS_CALLS.getOrDefault(System.getProperty("os.arch"), Set.of())::contains)
                        .isPresent();
    }

    private static boolean containsSigkill(MatchResult signals) {
        return (Long.parseUnsignedLong(signals.group(1), 16) & SIGKILL_MASK) != 0;
    }

    private static Optional<String> readFile(int threadId, String name) {
        try {
            return Optional.of(Files.readString(Path.of("/proc/" + threadId, name), StandardCharsets.ISO_8859_1));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
