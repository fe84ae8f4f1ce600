package dev.effectcert.supervisor.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The fields of one /proc/PID/stat file.
 *
 * @param startTime clock ticks since boot, which tell a process from a later one with the same {@code pid}
 * @param blockedSignals a bit for each signal that the thread blocks, from signal 1
 * @param caughtSignals likewise, for each signal that has a handler
 */
record ProcessStat(
        int pid,
        char state,
        int parentPid,
        int groupId,
        int sessionId,
        long startTime,
        long blockedSignals,
        long caughtSignals) {
    static final String EXITED_STATES = "ZX";
    static final String STOPPED_OR_EXITED_STATES = "Tt" + EXITED_STATES;
    private static final int PF_EXITING = 4;
    private static final String SHARED_PENDING_FIELD = "ShdPnd:";

    static Optional<ProcessStat> findProcess(int pid) {
        return readFile(Path.of("/proc/" + pid + "/stat")).map(ProcessStat::parseLine);
    }

    /** Returns whether the thread with the directory {@code thread} has begun to exit, or is gone. */
    static boolean isExiting(Path thread) {
        return readFile(thread.resolve("stat"))
                .map(line -> (Long.parseLong(splitFields(line)[6]) & PF_EXITING) != 0)
                .orElse(true);
    }

    /** Returns the current fields of this process, or empty once it has been reaped. */
    Optional<ProcessStat> readAgain() {
        return findProcess(pid).filter(this::isSameProcess);
    }

    /** Returns whether every thread is in one of {@code states}, which holds for a process that no longer exists. */
    boolean hasAllThreadsIn(String states) {
        // Callers poll, and the main thread usually settles it.
        if (readAgain().filter(process -> states.indexOf(process.state) < 0).isPresent()) {
            return false;
        }
        List<ProcessStat> threads = readEntries(new File("/proc/" + pid + "/task"));
        boolean pidReused = threads.stream().anyMatch(thread -> thread.pid == pid && thread.startTime != startTime);
        return pidReused || threads.stream().allMatch(thread -> states.indexOf(thread.state) >= 0);
    }

    /** Returns whether the process has a handler for {@code signal}, or takes it with sigwait or a signalfd. */
    boolean handlesSignal(Signal signal) {
        return signal.isInMask(caughtSignals)
                || readEntries(new File("/proc/" + pid + "/task")).stream()
                        .allMatch(thread -> thread.defersSignal(signal));
    }

    /** Returns whether {@code signal} was sent to the process, and no thread has taken it yet. */
    boolean hasPendingSignal(Signal signal) {
        return readFile(Path.of("/proc/" + pid + "/status"))
                .orElse("")
                .lines()
                .filter(line -> line.startsWith(SHARED_PENDING_FIELD))
                .anyMatch(line -> signal.isInMask(Long.parseUnsignedLong(
                        line.substring(SHARED_PENDING_FIELD.length()).strip(), 16)));
    }

    boolean hasExited() {
        return hasAllThreadsIn(EXITED_STATES);
    }

    boolean isSameProcess(ProcessStat other) {
        return pid == other.pid && startTime == other.startTime;
    }

    /** Returns the file name in the first argument, which for a script is that of its interpreter. */
    String readProgramName() {
        String program =
                readFile(Path.of("/proc/" + pid + "/cmdline")).orElse("").split("\0", 2)[0];
        return program.substring(program.lastIndexOf('/') + 1);
    }

    boolean hasInEnvironment(String text) {
        return readFile(Path.of("/proc/" + pid + "/environ")).orElse("").contains(text);
    }

    boolean hasLimit(String value) {
        return readFile(Path.of("/proc/" + pid + "/limits")).orElse("").contains(" " + value + " ");
    }

    /** The kernel unblocks a signal while a thread waits for it, so the mask is read on both sides of the wait channel. */
    private boolean defersSignal(Signal signal) {
        return signal.isInMask(blockedSignals)
                || readFile(Path.of("/proc/" + pid + "/wchan")).orElse("").contains("sigtimedwait")
                || findProcess(pid)
                        .filter(thread -> signal.isInMask(thread.blockedSignals))
                        .isPresent();
    }

    static Stream<String> streamIds(File directory) {
        return Stream.ofNullable(directory.list())
                .flatMap(Arrays::stream)
                .filter(name -> Character.isDigit(name.charAt(0)));
    }

    static List<ProcessStat> readEntries(File directory) {
        return streamIds(directory)
                .flatMap(name -> readFile(directory.toPath().resolve(name, "stat")).stream())
                .map(ProcessStat::parseLine)
                .toList();
    }

    private static ProcessStat parseLine(String line) {
        String[] fields = splitFields(line);
        return new ProcessStat(
                Integer.parseInt(line.substring(0, line.indexOf(' '))),
                fields[0].charAt(0),
                Integer.parseInt(fields[1]),
                Integer.parseInt(fields[2]),
                Integer.parseInt(fields[3]),
                Long.parseLong(fields[19]),
                Long.parseUnsignedLong(fields[29]),
                Long.parseUnsignedLong(fields[31]));
    }

    /** Returns the fields after the command name, which may contain spaces and parentheses. */
    private static String[] splitFields(String line) {
        return line.substring(line.lastIndexOf(')') + 2).split(" ", 33);
    }

    static Optional<String> readFile(Path file) {
        try {
            return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1));
        } catch (IOException _) {
            // The process has exited, or belongs to another user.
            return Optional.empty();
        }
    }
}
