package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.HelperProcess;
import dev.effectcert.supervisor.namespace.Libc;
import dev.effectcert.supervisor.namespace.SeccompFilter;
import dev.effectcert.supervisor.process.ProcessSpec;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Executes a command whose calls of sync and syncfs wait for a {@link SyncListener}, since the kernel reports neither to FUSE. The
 * agent cannot install that filter itself: the JDK would pass it on to threads that start other processes.
 */
public final class SyncLauncher {
    /** Above those that the JVM has open, and below the usual limit. */
    static final int LISTENER_DESCRIPTOR = 1000;

    /** The argument of a syncfs that only waits until the listener has been copied. It is no descriptor. */
    static final long HANDSHAKE_ARGUMENT = 0x7EFF_EC7C_FFFF_FFFFL;

    /** It keeps variables such as JAVA_TOOL_OPTIONS and LD_PRELOAD from acting on this JVM. */
    private static final String VARIABLE_PREFIX = "COMMAND_";

    private static final String LOCALE_VARIABLE = "LC_ALL";

    /** The numbers of sync and syncfs. */
    private static final Map<Integer, List<Integer>> SYNC_CALLS = Map.of(
            SeccompFilter.X86_64, List.of(162, 306, SeccompFilter.X32_BIT | 162, SeccompFilter.X32_BIT | 306),
            SeccompFilter.I386, List.of(36, 344),
            SeccompFilter.AARCH64, List.of(81, 267),
            SeccompFilter.ARM, List.of(36, 373));

    private static final int RETURN_USER_NOTIF = 0x7FC00000;
    private static final int FLAG_NEW_LISTENER = 8;
    private static final int FLAG_WAIT_KILLABLE_RECV = 32;
    private static final int EBADF = 9;
    private static final int SYS_CLOSE_RANGE = 436;
    private static final int CLOSE_RANGE_CLOEXEC = 4;
    private static final int FIRST_PRIVATE_DESCRIPTOR = 3;
    private static final int MAX_HEAP_MIB = 16;

    private SyncLauncher() {}

    /** The process keeps its pid when it executes the command of {@code spec}. */
    static ProcessSpec wrapSpec(ProcessSpec spec) {
        List<String> command = new ArrayList<>(HelperProcess.createCommand(SyncLauncher.class, MAX_HEAP_MIB));
        // The command would otherwise inherit a blocked SIGQUIT.
        command.add(1, "-Xrs");
        command.addAll(List.of("/usr/bin/env", "--"));
        command.addAll(spec.command());
        Map<String, String> environment = new HashMap<>(Map.of(LOCALE_VARIABLE, "C.UTF-8"));
        spec.environment().forEach((name, value) -> environment.put(VARIABLE_PREFIX + name, value));
        return new ProcessSpec(command, environment, spec.workingDirectory(), spec.logFile(), spec.maxLogBytes());
    }

    public static void main(String[] command) throws IOException {
        Libc.callFunction("dup2", installFilter(), LISTENER_DESCRIPTOR);
        try {
            Libc.callFunction("syncfs", HANDSHAKE_ARGUMENT);
        } catch (Libc.CallException e) {
            if (e.getErrno() != EBADF) {
                throw e;
            }
        }
        List<String> assignments = new ArrayList<>();
        System.getenv().forEach((name, value) -> {
            if (!name.equals(LOCALE_VARIABLE)) {
                assignments.add(
                        name.substring(name.startsWith(VARIABLE_PREFIX) ? VARIABLE_PREFIX.length() : 0) + "=" + value);
            }
        });
        Libc.callFunction("syscall", SYS_CLOSE_RANGE, FIRST_PRIVATE_DESCRIPTOR, -1, CLOSE_RANGE_CLOEXEC);
        Libc.callFunction(
                "execve",
                Libc.allocateText(Arena.global(), command[0]),
                Libc.allocateTexts(Arena.global(), List.of(command)),
                Libc.allocateTexts(Arena.global(), assignments));
    }

    private static int installFilter() throws IOException {
        try {
            return SeccompFilter.installFilter(
                    SYNC_CALLS, RETURN_USER_NOTIF, FLAG_NEW_LISTENER | FLAG_WAIT_KILLABLE_RECV);
        } catch (Libc.CallException _) {
            // Before Linux 5.19, a signal can also interrupt a call that the listener has received.
            return SeccompFilter.installFilter(SYNC_CALLS, RETURN_USER_NOTIF, FLAG_NEW_LISTENER);
        }
    }
}
