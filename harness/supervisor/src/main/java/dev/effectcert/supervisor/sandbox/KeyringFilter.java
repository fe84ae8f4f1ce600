package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Makes the system calls of the kernel's keyrings fail, in this process and its descendants. Namespaces do not separate
 * keyrings, so every build would share the agent's. The setpriv of util-linux 2.38 cannot install such a filter.
 */
final class KeyringFilter {
    private static final Map<String, Integer> SECCOMP_CALLS_BY_ARCHITECTURE = Map.of("amd64", 317, "aarch64", 277);
    /** The numbers of add_key, request_key and keyctl by AUDIT_ARCH: x86-64 with x32, i386, AArch64 and ARM. */
    private static final Map<Integer, List<Integer>> KEYRING_CALLS = Map.of(
            0xC000003E, List.of(248, 249, 250, 0x400000F8, 0x400000F9, 0x400000FA),
            0x40000003, List.of(286, 287, 288),
            0xC00000B7, List.of(217, 218, 219),
            0x40000028, List.of(309, 310, 311));

    private static final int BPF_LOAD_WORD = 0x20;
    private static final int BPF_JUMP_IF_EQUAL = 0x15;
    private static final int BPF_RETURN = 0x06;
    private static final int CALL_NUMBER_OFFSET = 0;
    private static final int ARCHITECTURE_OFFSET = 4;
    private static final int RETURN_ALLOW = 0x7FFF0000;
    private static final int RETURN_ENOSYS = 0x50000 | 38;
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int SECCOMP_SET_MODE_FILTER = 1;
    private static final int FLAG_TSYNC = 1;
    /** Before Linux 5.16, a filter would otherwise turn on slow mitigations of speculation. */
    private static final int FLAG_SPEC_ALLOW = 4;

    private static final int FLAG_TSYNC_ESRCH = 16;

    private static boolean isInstalled;

    private KeyringFilter() {}

    static synchronized void installFilter() throws IOException {
        if (isInstalled) {
            return;
        }
        String architecture = System.getProperty("os.arch");
        Integer seccompCall = SECCOMP_CALLS_BY_ARCHITECTURE.get(architecture);
        if (seccompCall == null) {
            throw new IOException("the architecture " + architecture + " is not supported");
        }
        try (Arena arena = Arena.ofConfined()) {
            long[] instructions = createInstructions();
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
        isInstalled = true;
    }

    private static long[] createInstructions() {
        LongStream.Builder program = LongStream.builder();
        KEYRING_CALLS.forEach((architecture, calls) -> {
            program.add(encodeInstruction(BPF_LOAD_WORD, ARCHITECTURE_OFFSET, 0));
            program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, architecture, 1 + 2 * calls.size()));
            program.add(encodeInstruction(BPF_LOAD_WORD, CALL_NUMBER_OFFSET, 0));
            for (int call : calls) {
                program.add(encodeInstruction(BPF_JUMP_IF_EQUAL, call, 1));
                program.add(encodeInstruction(BPF_RETURN, RETURN_ENOSYS, 0));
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
