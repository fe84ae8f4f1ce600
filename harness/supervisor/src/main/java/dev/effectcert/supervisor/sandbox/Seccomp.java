package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.sandbox.network.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Map;

/** Installs filters of system calls in this process and its descendants. */
final class Seccomp {
    static final int BPF_LOAD_WORD = 0x20;
    static final int BPF_JUMP_IF_EQUAL = 0x15;
    static final int BPF_RETURN = 0x06;
    static final int CALL_NUMBER_OFFSET = 0;
    static final int ARCHITECTURE_OFFSET = 4;
    static final int RETURN_ALLOW = 0x7FFF0000;

    private static final Map<String, Integer> SECCOMP_CALLS_BY_ARCHITECTURE = Map.of("amd64", 317, "aarch64", 277);
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int SECCOMP_SET_MODE_FILTER = 1;
    private static final int FLAG_TSYNC = 1;
    /** Before Linux 5.16, a filter would otherwise turn on slow mitigations of speculation. */
    private static final int FLAG_SPEC_ALLOW = 4;

    private static final int FLAG_TSYNC_ESRCH = 16;

    private Seccomp() {}

    static void installFilter(long... instructions) throws IOException {
        String architecture = System.getProperty("os.arch");
        Integer seccompCall = SECCOMP_CALLS_BY_ARCHITECTURE.get(architecture);
        if (seccompCall == null) {
            throw new IOException("the architecture " + architecture + " is not supported");
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment program = arena.allocateFrom(
                    ValueLayout.JAVA_LONG,
                    instructions.length,
                    arena.allocateFrom(ValueLayout.JAVA_LONG, instructions).address());
            Libc.callFunction("prctl", PR_SET_NO_NEW_PRIVS, 1);
            Libc.callFunction(
                    "syscall",
                    seccompCall,
                    SECCOMP_SET_MODE_FILTER,
                    FLAG_TSYNC | FLAG_SPEC_ALLOW | FLAG_TSYNC_ESRCH,
                    program.address());
        }
    }

    /** Returns a little-endian {@code struct sock_filter}. A jump skips {@code skipCount} instructions if its test fails. */
    static long encodeInstruction(int code, int operand, int skipCount) {
        return code | ((long) skipCount << 24) | ((long) operand << 32);
    }
}
