package dev.effectcert.supervisor.task;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A kernel with autogroups divides the processors between sessions, not threads. Each process of an engine has a session, so by default
 * all threads of an agent together weigh as much as one of its hundreds of hosts. New sessions do not inherit a weight.
 */
public final class SessionWeight {
    /** For a process that has few threads, but for which every host waits. */
    public static final int SERVER_WEIGHT = 4;

    private static final double WEIGHT_FACTOR_PER_NICE_LEVEL = 1.25;
    private static final int MIN_NICE = -20;
    private static final int SESSION_FIELD_INDEX = 3;
    private static final int NICE_FIELD_INDEX = 16;

    private SessionWeight() {}

    /**
     * Gives the session that this process leads the weight of {@code sessionCount} others. It has no effect without autogroups or
     * CAP_SYS_NICE, in a session of another process such as a terminal's, or if the user has lowered this process's priority.
     */
    public static void raiseWeight(int sessionCount) {
        try {
            String status = Files.readString(Path.of("/proc/self/stat"), StandardCharsets.ISO_8859_1);
            String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
            if (status.startsWith(fields[SESSION_FIELD_INDEX] + " ")
                    && Integer.parseInt(fields[NICE_FIELD_INDEX]) <= 0) {
                long nice = -Math.round(Math.log(sessionCount) / Math.log(WEIGHT_FACTOR_PER_NICE_LEVEL));
                Files.writeString(
                        Path.of("/proc/self/autogroup"),
                        Long.toString(Math.max(nice, MIN_NICE)),
                        StandardOpenOption.WRITE);
            }
        } catch (IOException _) {
            // The agent then relies on admitting fewer experiments after a stall.
        }
    }
}
