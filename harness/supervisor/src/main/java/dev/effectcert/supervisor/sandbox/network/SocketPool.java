package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Unbound, non-blocking TCP sockets of another network namespace, copied from a {@link SocketBroker}. Thread-safe. */
final class SocketPool implements AutoCloseable {
    static final int SYS_PIDFD_OPEN = 434;
    static final int SYS_PIDFD_GETFD = 438;
    private static final int O_CLOEXEC = 0x80000;
    private static final int SIOCSIFFLAGS = 0x8914;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;
    private static final short IFF_UP = 1;

    private final Process broker;
    private final Queue<Integer> availableSockets = new ArrayDeque<>();
    /** The broker may still hold these, and its copy would keep a connection open after this process has closed it. */
    private final List<Integer> sharedSockets = new ArrayList<>();

    /** Starts the broker with {@code entryCommand}, which enters the namespace without forking. */
    SocketPool(List<String> entryCommand) throws IOException {
        List<String> command = new ArrayList<>(entryCommand);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED"));
        URI classPath = URI.create(SocketBroker.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString());
        command.addAll(List.of("--class-path", Path.of(classPath).toString(), SocketBroker.class.getName()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().clear();
        broker = builder.start();
    }

    /** The creator of a user namespace has every capability in it, so this needs no privilege. */
    synchronized void enableLoopback() throws IOException {
        int socket = takeSocket();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
            request.setString(0, "lo");
            request.set(ValueLayout.JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_UP);
            Libc.callFunction("ioctl", socket, SIOCSIFFLAGS, request.address());
        } finally {
            Libc.callFunction("close", socket);
        }
    }

    /** Makes {@code descriptor}, which is an unused socket, refer to a new socket of the namespace. */
    synchronized void replaceSocket(int descriptor) throws IOException {
        int socket = takeSocket();
        try {
            Libc.callFunction("dup3", socket, descriptor, O_CLOEXEC);
        } finally {
            Libc.callFunction("close", socket);
        }
    }

    @Override
    public void close() throws IOException {
        broker.destroyForcibly();
        synchronized (this) {
            releaseSharedSockets();
            while (!availableSockets.isEmpty()) {
                Libc.callFunction("close", availableSockets.remove());
            }
        }
    }

    private int takeSocket() throws IOException {
        // The broker works one batch ahead, so its line is normally waiting in the pipe.
        while (availableSockets.isEmpty()) {
            String line = broker.inputReader(StandardCharsets.US_ASCII).readLine();
            if (line == null || !broker.isAlive()) {
                throw new IOException("the socket broker has exited");
            }
            releaseSharedSockets();
            try {
                copySockets(line);
            } finally {
                broker.getOutputStream().write('\n');
                broker.getOutputStream().flush();
            }
        }
        return availableSockets.remove();
    }

    private void copySockets(String descriptors) throws IOException {
        int process = Libc.callFunction("syscall", SYS_PIDFD_OPEN, broker.pid());
        try {
            for (String descriptor : descriptors.split(" ", -1)) {
                sharedSockets.add(Libc.callFunction("syscall", SYS_PIDFD_GETFD, process, Integer.parseInt(descriptor)));
            }
        } finally {
            Libc.callFunction("close", process);
        }
    }

    private void releaseSharedSockets() {
        availableSockets.addAll(sharedSockets);
        sharedSockets.clear();
    }
}
