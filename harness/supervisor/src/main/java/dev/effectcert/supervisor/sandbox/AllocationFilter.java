package dev.effectcert.supervisor.sandbox;

import static dev.effectcert.supervisor.sandbox.Seccomp.ARCHITECTURE_OFFSET;
import static dev.effectcert.supervisor.sandbox.Seccomp.BPF_JUMP_IF_EQUAL;
import static dev.effectcert.supervisor.sandbox.Seccomp.BPF_LOAD_WORD;
import static dev.effectcert.supervisor.sandbox.Seccomp.BPF_RETURN;
import static dev.effectcert.supervisor.sandbox.Seccomp.CALL_NUMBER_OFFSET;
import static dev.effectcert.supervisor.sandbox.Seccomp.RETURN_ALLOW;
import static dev.effectcert.supervisor.sandbox.Seccomp.encodeInstruction;

import java.io.IOException;

/**
 * Makes a large fallocate fail as on a file system without that call, in this process and its descendants. One such call
 * could fill the disk between two measurements. glibc's posix_fallocate then writes the blocks, which takes time.
 */
final class AllocationFilter {
    /** Half of the space that an agent keeps free. */
    private static final int MAX_ALLOCATION_BYTES = 128 << 20;

    private static final int BPF_JUMP_IF_GREATER = 0x25;
    private static final int BPF_JUMP_IF_SET = 0x45;
    private static final int MODE_OFFSET = 24;
    private static final int LENGTH_OFFSET = 40;
    private static final int PUNCH_HOLE_OR_COLLAPSE_RANGE = 0x02 | 0x08;
    private static final int RETURN_EOPNOTSUPP = 0x50000 | 95;

    private static boolean isInstalled;

    private AllocationFilter() {}

    static synchronized void installFilter() throws IOException {
        if (isInstalled) {
            return;
        }
        boolean isArm = System.getProperty("os.arch").equals("aarch64");
        int auditArchitecture = isArm ? 0xC00000B7 : 0xC000003E;
        int fallocateCall = isArm ? 47 : 285;
        Seccomp.installFilter(
                encodeInstruction(BPF_LOAD_WORD, ARCHITECTURE_OFFSET, 0),
                encodeInstruction(BPF_JUMP_IF_EQUAL, auditArchitecture, 11),
                encodeInstruction(BPF_LOAD_WORD, CALL_NUMBER_OFFSET, 0),
                encodeInstruction(BPF_JUMP_IF_EQUAL, fallocateCall, 9),
                encodeInstruction(BPF_LOAD_WORD, MODE_OFFSET, 0),
                encodeInstruction(BPF_JUMP_IF_SET, PUNCH_HOLE_OR_COLLAPSE_RANGE, 1),
                encodeInstruction(BPF_RETURN, RETURN_ALLOW, 0),
                encodeInstruction(BPF_LOAD_WORD, LENGTH_OFFSET + Integer.BYTES, 0),
                encodeInstruction(BPF_JUMP_IF_GREATER, 0, 1),
                encodeInstruction(BPF_RETURN, RETURN_EOPNOTSUPP, 0),
                encodeInstruction(BPF_LOAD_WORD, LENGTH_OFFSET, 0),
                encodeInstruction(BPF_JUMP_IF_GREATER, MAX_ALLOCATION_BYTES, 1),
                encodeInstruction(BPF_RETURN, RETURN_EOPNOTSUPP, 0),
                encodeInstruction(BPF_RETURN, RETURN_ALLOW, 0));
        isInstalled = true;
    }
}
