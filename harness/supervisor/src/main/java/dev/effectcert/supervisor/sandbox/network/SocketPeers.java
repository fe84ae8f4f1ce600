package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Reads the peer of a descendant's socket from a copy of its descriptor, a path such as /proc/7/fd/3. */
public final class SocketPeers {
    private static final Set<Integer> IP_FAMILIES = Set.of(2, 10);
    private static final int ADDRESS_BYTES = 128;

    private SocketPeers() {}

    /**
     * Returns empty unless {@code descriptor} is a connected IPv4 or IPv6 socket.
     *
     * @throws IOException if the descriptor is closed, or the kernel denies the copy
     */
    public static Optional<Integer> findPeerPort(Path descriptor) throws IOException {
        return readAddress(descriptor, IP_FAMILIES)
                .map(address -> Short.toUnsignedInt(ByteBuffer.wrap(address).getShort()));
    }

    /** Returns what follows the family in the peer's sockaddr, or empty if there is no peer of one of {@code families}. */
    static Optional<byte[]> readAddress(Path descriptor, Set<Integer> families) throws IOException {
        int socket = copyDescriptor(
                Long.parseLong(descriptor.getName(1).toString()),
                Long.parseLong(descriptor.getName(3).toString()));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment address = arena.allocate(ADDRESS_BYTES, Short.BYTES);
            MemorySegment length = arena.allocateFrom(ValueLayout.JAVA_INT, ADDRESS_BYTES);
            Libc.callFunction("getpeername", socket, address.address(), length.address());
            return families.contains((int) address.get(ValueLayout.JAVA_SHORT, 0))
                    ? Optional.of(address.asSlice(Short.BYTES, length.get(ValueLayout.JAVA_INT, 0) - Short.BYTES)
                            .toArray(ValueLayout.JAVA_BYTE))
                    : Optional.empty();
        } catch (IOException _) {
            // The socket is not connected.
            return Optional.empty();
        } finally {
            Libc.callFunction("close", socket);
        }
    }

    private static int copyDescriptor(long pid, long descriptor) throws IOException {
        int process = Libc.callFunction("syscall", BrokerProcesses.SYS_PIDFD_OPEN, pid);
        try {
            return Libc.callFunction("syscall", BrokerProcesses.SYS_PIDFD_GETFD, process, descriptor);
        } finally {
            Libc.callFunction("close", process);
        }
    }
}
