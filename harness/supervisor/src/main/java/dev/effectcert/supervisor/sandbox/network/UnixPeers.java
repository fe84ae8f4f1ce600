package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;

/** Finds the peer of a descendant's Unix socket, which /proc does not show. It works across network namespaces. */
public final class UnixPeers {
    private static final short AF_UNIX = 1;
    private static final int ADDRESS_BYTES = 128;

    private UnixPeers() {}

    /**
     * Returns the peer's address as /proc/net/unix spells it, or empty if it has none or the socket is gone.
     *
     * @param descriptor a path such as /proc/7/fd/3
     */
    public static Optional<String> findPeerAddress(Path descriptor) {
        try {
            int socket = copyDescriptor(
                    Long.parseLong(descriptor.getName(1).toString()),
                    Long.parseLong(descriptor.getName(3).toString()));
            try {
                return readPeerAddress(socket);
            } finally {
                Libc.callFunction("close", socket);
            }
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static int copyDescriptor(long pid, long descriptor) throws IOException {
        int process = Libc.callFunction("syscall", SocketPool.SYS_PIDFD_OPEN, pid);
        try {
            return Libc.callFunction("syscall", SocketPool.SYS_PIDFD_GETFD, process, descriptor);
        } finally {
            Libc.callFunction("close", process);
        }
    }

    private static Optional<String> readPeerAddress(int socket) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment address = arena.allocate(ADDRESS_BYTES, Short.BYTES);
            MemorySegment length = arena.allocateFrom(ValueLayout.JAVA_INT, ADDRESS_BYTES);
            Libc.callFunction("getpeername", socket, address.address(), length.address());
            int nameLength = length.get(ValueLayout.JAVA_INT, 0) - Short.BYTES;
            if (address.get(ValueLayout.JAVA_SHORT, 0) != AF_UNIX || nameLength == 0) {
                return Optional.empty();
            }
            String name = new String(
                    address.asSlice(Short.BYTES, nameLength).toArray(ValueLayout.JAVA_BYTE),
                    StandardCharsets.ISO_8859_1);
            return Optional.of(name.replace("\0", name.startsWith("\0") ? "@" : ""));
        }
    }
}
