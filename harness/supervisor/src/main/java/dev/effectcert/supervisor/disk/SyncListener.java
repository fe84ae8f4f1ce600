package dev.effectcert.supervisor.disk;

import dev.effectcert.supervisor.namespace.HelperProcess;
import dev.effectcert.supervisor.namespace.Libc;
import dev.effectcert.supervisor.process.ProcessGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Serves the seccomp notifications of a group that {@link SyncLauncher} has started. The layouts are those of linux/seccomp.h. */
final class SyncListener {
    private static final long POLL_INTERVAL_NS = 10_000_000;
    private static final long IOCTL_NOTIF_RECV = 0xC0502100L;
    private static final long IOCTL_NOTIF_SEND = 0xC0182101L;
    private static final int NOTIFICATION_BYTES = 80;
    private static final int FIRST_ARGUMENT_OFFSET = 32;
    private static final long RESPONSE_FLAG_CONTINUE = 1L << Integer.SIZE;
    private static final int POLLOUT = 4;
    private static final int NO_TIMEOUT = -1;
    private static final int O_CLOEXEC = 0x80000;
    private static final int SIGPIPE = 13;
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
        int threadId = Libc.callFunction("gettid");
        CompletableFuture<Void> end = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name("sync-listener-exit").start(() -> closeAfterExit(listener, threadId, end));
        try {
            while (!hasExited(listener)) {
                answerCall(listener, sync);
            }
        } finally {
            end.complete(null);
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

    /** Before Linux 6.11, the last exit does not end a wait for a call. The JVM ignores SIGPIPE, and restarts the wait after it. */
    private static void closeAfterExit(int listener, int threadId, CompletableFuture<Void> end) {
        try {
            pollListener(listener, 0, NO_TIMEOUT);
            int placeholder = Libc.callFunction("eventfd", 0, O_CLOEXEC);
            Libc.callFunction("dup3", placeholder, listener, O_CLOEXEC);
            Libc.callFunction("close", placeholder);
            try {
                Libc.callFunction("tgkill", ProcessHandle.current().pid(), threadId, SIGPIPE);
            } catch (Libc.CallException _) {
                // The thread has already ended.
            }
            end.join();
            Libc.callFunction("close", listener);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until {@code events} occur or no process has the filter, and returns false after {@code timeoutMs}. */
    private static boolean pollListener(int listener, int events, int timeoutMs) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocateFrom(ValueLayout.JAVA_INT, listener, events);
            while (true) {
                try {
                    return Libc.callFunction("poll", request.address(), 1, timeoutMs) > 0;
                } catch (Libc.CallException e) {
                    if (e.getErrno() != EINTR) {
                        throw e;
                    }
                }
            }
        }
    }

    /** Between calls the listener is never writable, and the eventfd that replaces it always is. */
    private static boolean hasExited(int listener) throws IOException {
        return pollListener(listener, POLLOUT, 0);
    }

    /** Waits in the ioctl, since poll never reports a call that a signal has ended, and the ioctl does. */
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
            if (hasExited(listener)) {
                return;
            }
            if (e.getErrno() == ENOENT) {
                // A signal has ended the call, and the caller of sync cannot tell.
                sync.run();
            } else if (e.getErrno() != EINTR) {
                throw e;
            }
        }
    }
}
