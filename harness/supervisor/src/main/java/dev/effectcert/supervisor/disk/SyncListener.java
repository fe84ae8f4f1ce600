package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.HelperProcess;
import dev.effectcert.supervisor.namespace.Libc;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Serves the seccomp notifications of a group that {@link SyncLauncher} has started. The layouts are those of linux/seccomp.h. */
final class SyncListener {
    private static final long POLL_INTERVAL_NS = 10_000_000;
    private static final long IOCTL_NOTIF_RECV = 0xC0502100L;
    private static final long IOCTL_NOTIF_SEND = 0xC0182101L;
    private static final int NOTIFICATION_BYTES = 80;
    private static final int FIRST_ARGUMENT_OFFSET = 32;
    private static final long RESPONSE_FLAG_CONTINUE = 1L << Integer.SIZE;
    private static final int POLLIN = 1;
    private static final int RETURNED_EVENTS_OFFSET = 6;
    private static final int ENOENT = 2;
    private static final int ESRCH = 3;
    private static final int EINTR = 4;
    private static final int EBADF = 9;

    private SyncListener() {}

    /** Runs {@code sync} before each call of sync or syncfs returns. Blocks a platform thread until the group has exited. */
    static void serveCalls(ProcessGroup group, Runnable sync) throws IOException {
        List<Integer> descriptors = new ArrayList<>();
        while (descriptors.isEmpty()) {
            LockSupport.parkNanos(POLL_INTERVAL_NS);
            if (!group.isAlive()) {
                return;
            }
            tryCopyListener(group, descriptors);
        }
        int listener = descriptors.getFirst();
        try {
            while (awaitCall(listener)) {
                answerCall(listener, sync);
            }
        } finally {
            Libc.callFunction("close", listener);
        }
    }

    private static void tryCopyListener(ProcessGroup group, List<Integer> descriptors) throws IOException {
        try {
            HelperProcess.copyDescriptors(
                    group.getPid(), Integer.toString(SyncLauncher.LISTENER_DESCRIPTOR), descriptors);
        } catch (Libc.CallException e) {
            if (e.getErrno() != EBADF && e.getErrno() != ESRCH && group.isAlive()) {
                throw e;
            }
        }
    }

    /** Returns false once no process has the filter. */
    private static boolean awaitCall(int listener) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocateFrom(ValueLayout.JAVA_INT, listener, POLLIN);
            while (true) {
                try {
                    Libc.callFunction("poll", request.address(), 1, -1);
                    return (request.get(ValueLayout.JAVA_SHORT, RETURNED_EVENTS_OFFSET) & POLLIN) != 0;
                } catch (Libc.CallException e) {
                    if (e.getErrno() != EINTR) {
                        throw e;
                    }
                }
            }
        }
    }

    private static void answerCall(int listener, Runnable sync) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment call = arena.allocate(NOTIFICATION_BYTES, Long.BYTES);
            Libc.callFunction("ioctl", listener, IOCTL_NOTIF_RECV, call.address());
            if (call.get(ValueLayout.JAVA_LONG, FIRST_ARGUMENT_OFFSET) != SyncLauncher.HANDSHAKE_ARGUMENT) {
                sync.run();
            }
            MemorySegment response = arena.allocateFrom(
                    ValueLayout.JAVA_LONG, call.get(ValueLayout.JAVA_LONG, 0), 0, RESPONSE_FLAG_CONTINUE);
            Libc.callFunction("ioctl", listener, IOCTL_NOTIF_SEND, response.address());
        } catch (Libc.CallException e) {
            if (e.getErrno() != ENOENT && e.getErrno() != EINTR) {
                throw e;
            }
            // A signal has ended the call, and the caller of sync cannot tell.
            sync.run();
        }
    }
}
