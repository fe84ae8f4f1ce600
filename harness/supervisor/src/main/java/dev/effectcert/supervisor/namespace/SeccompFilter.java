package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Installs a filter that takes one action for a few system calls, and allows all others. Descendants inherit it. */
public final class SeccompFilter {
    /** The values of AUDIT_ARCH. That of x86-64 also covers x32, whose call numbers have {@link #X32_BIT}. */
    public static final int X86_64 = 0xC000003E;

    public static final int I386 = 0x40000003;
    public static final int AARCH64 = 0xC00000B7;
    public static final int ARM = 0x40000028;
    public static final int X32_BIT = 0x40000000;

    private static final Map<String, Integer> SECCOMP_CALLS_BY_ARCHITECTURE = Map.of("amd64", 317, "aarch64", 277);
    private static final int BPF_LOAD_WORD = 0x20;
    private static final int BPF_JUMP_IF_EQUAL = 0x15;
    private static final int BPF_RETURN = 0x06;
    private static final int CALL_NUMBER_OFFSET = 0;
    private static final int ARCHITECTURE_OFFSET = 4;
    private static final int RETURN_ALLOW = 0x7FFF0000;
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int SECCOMP_SET_MODE_FILTER = 1;

    /** Before Linux 5.16, a filter would otherwise turn on slow mitigations of speculation. */
    private static final int FLAG_SPEC_ALLOW = 4;

    private SeccompFilter() {}

    /** Returns the result of seccomp(2). Without the flag TSYNC, the filter applies to the calling thread alone. */
    public static int installFilter(Map<Integer, List<Integer>> callsByArchitecture, int action, int flags)
            throws IOException {
        String architecture = System.getProperty("os.arch");
        Integer seccompCall = SECCOMP_CALLS_BY_ARCHITECTURE.get(architecture);
        if (seccompCall == null) {
            throw new IOException("the architecture " + architecture + " is not supported");
        }
        try (Arena arena = Arena.ofConfined()) {
            long[] instructions = createInstructions(callsByArchitecture, action);
            MemorySegment program = arena.allocateFrom(
                    ValueLayout.JAVA_LONG,
                    instructions.length,
                    arena.allocateFrom(ValueLayout.JAVA_LONG, instructions).address());
            Libc.callFunction("prctl", PR_SET_NO_NEW_PRIVS, 1);
            return Libc.callFunction(
                    "syscall", seccompCall, SECCOMP_SET_MODE_FILTER, flags | FLAG_SPEC_ALLOW, program.address());
        }
    }

    private static long[] createInstructions(Map<Integer, List<Integer>> callsByArchitecture, int action) {
        LongStream.Builder program = LongStream.builder();
        callsByArchitecture.forEach((architecture, calls) -> {
            program.add(encodeInstruction(BPF_LOAD_WORD, ARCHITECTURE_OFFSET, 0));
            program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, architecture, 1 + 2 * calls.size()));
            program.add(encodeInstruction(BPF_LOAD_WORD, CALL_NUMBER_OFFSET, 0));
            for (int call : calls) {
                program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, call, 1));
                program.add(encodeInstruction(BPF_RETURN, action, 0));
            }
        });
        return program.add(encodeInstruction(BPF_RETURN, RETURN_ALLOW, 0))
                .build()
                .toArray();
    }

    /** Returns a little-endian {@code struct sock_filter}. A jump skips {@code skipCount} instructions if its test fails. */
    private static long encodeInstruction(int code, int operand, int skipCount) {
        return code | ((long) skipCount << 24) | ((long) operand << 32);
    }
}
