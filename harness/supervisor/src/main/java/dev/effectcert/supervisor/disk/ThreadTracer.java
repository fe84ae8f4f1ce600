package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Stops single threads of other processes with ptrace. All calls for one such thread must come from one platform thread. */
final class ThreadTracer {
    private static final int PTRACE_DETACH = 17;
    private static final int PTRACE_GETEVENTMSG = 0x4201;
    private static final int PTRACE_SEIZE = 0x4206;
    private static final int PTRACE_INTERRUPT = 0x4207;
    private static final int WNOHANG = 1;
    private static final int WALL = 0x40000000;
    private static final int STOPPED_STATUS = 0x7F;

    private ThreadTracer() {}

    /** Makes the thread stop before its current system call returns. Returns false if it may not be traced. */
    static boolean tryStop(int threadId) throws IOException {
        if (!tryPtrace(PTRACE_SEIZE, threadId, 0)) {
            return false;
        }
        // It fails only if the thread has exited, and that must still be reaped.
        var _ = tryPtrace(PTRACE_INTERRUPT, threadId, 0);
        return true;
    }

    /** Returns false before the stop, and once the thread has been killed. */
    static boolean isStopped(int threadId) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            return tryPtrace(
                    PTRACE_GETEVENTMSG,
                    threadId,
                    arena.allocate(ValueLayout.JAVA_LONG).address());
        }
    }

    static boolean tryResume(int threadId) throws IOException {
        return tryPtrace(PTRACE_DETACH, threadId, 0);
    }

    /** Returns whether the thread has exited. Its parent learns of that only after this call. */
    static boolean tryReap(int threadId) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(ValueLayout.JAVA_INT);
            return Libc.callFunction("waitpid", threadId, status.address(), WNOHANG | WALL) > 0
                    && (status.get(ValueLayout.JAVA_INT, 0) & STOPPED_STATUS) != STOPPED_STATUS;
        } catch (Libc.CallException _) {
            // An execve by another thread of its process has replaced it.
            return true;
        }
    }

    private static boolean tryPtrace(int request, int threadId, long data) throws IOException {
        try {
            Libc.callFunction("ptrace", request, threadId, 0, data);
            return true;
        } catch (Libc.CallException _) {
            return false;
        }
    }
}
