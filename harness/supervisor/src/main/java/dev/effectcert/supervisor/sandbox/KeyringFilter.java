package dev.effectcert.supervisor.sandbox;

import static dev.effectcert.supervisor.sandbox.Seccomp.ARCHITECTURE_OFFSET;
import static dev.effectcert.supervisor.sandbox.Seccomp.BPF_JUMP_IF_EQUAL;
import static dev.effectcert.supervisor.sandbox.Seccomp.BPF_LOAD_WORD;
import static dev.effectcert.supervisor.sandbox.Seccomp.BPF_RETURN;
import static dev.effectcert.supervisor.sandbox.Seccomp.CALL_NUMBER_OFFSET;
import static dev.effectcert.supervisor.sandbox.Seccomp.RETURN_ALLOW;
import static dev.effectcert.supervisor.sandbox.Seccomp.encodeInstruction;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Makes the system calls of the kernel's keyrings fail, in this process and its descendants. Namespaces do not separate
 * keyrings, so every build would share the agent's. The setpriv of util-linux 2.38 cannot install such a filter.
 */
final class KeyringFilter {
    /** The numbers of add_key, request_key and keyctl by AUDIT_ARCH: x86-64 with x32, i386, AArch64 and ARM. */
    private static final Map<Integer, List<Integer>> KEYRING_CALLS = Map.of(
            0xC000003E, List.of(248, 249, 250, 0x400000F8, 0x400000F9, 0x400000FA),
            0x40000003, List.of(286, 287, 288),
            0xC00000B7, List.of(217, 218, 219),
            0x40000028, List.of(309, 310, 311));

    private static final int RETURN_ENOSYS = 0x50000 | 38;
    private static boolean isInstalled;

    private KeyringFilter() {}

    static synchronized void installFilter() throws IOException {
        if (isInstalled) {
            return;
        }
        Seccomp.installFilter(createInstructions());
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
}
