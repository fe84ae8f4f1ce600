package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Unbound, non-blocking TCP sockets of another network namespace, copied from a {@link SocketBroker}. Thread-safe. */
final class SocketPool implements SocketSource {
    private final Process broker;
    private final Queue<Integer> availableSockets = new ArrayDeque<>();
    /** The broker may still hold these, and its copy would keep a connection open after this process has closed it. */
    private final List<Integer> sharedSockets = new ArrayList<>();

    /** Starts the broker with {@code entryCommand}, which enters the namespace without forking. */
    SocketPool(List<String> entryCommand) throws IOException {
        broker = BrokerProcesses.createBuilder(entryCommand, SocketBroker.class)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** The creator of a user namespace has every capability in it, so this needs no privilege. */
    void enableLoopback() throws IOException {
        int socket = takeSocket();
        try {
            LoopbackInterface.enableInterface(socket);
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

    @Override
    public synchronized int takeSocket() throws IOException {
        // The broker works one batch ahead, so its line is normally waiting in the pipe.
        while (availableSockets.isEmpty()) {
            String line = broker.inputReader(StandardCharsets.US_ASCII).readLine();
            if (line == null || !broker.isAlive()) {
                throw new IOException("the socket broker has exited");
            }
            releaseSharedSockets();
            try {
                BrokerProcesses.copyDescriptors(broker, line, sharedSockets);
            } finally {
                broker.getOutputStream().write('\n');
                broker.getOutputStream().flush();
            }
        }
        return availableSockets.remove();
    }

    private void releaseSharedSockets() {
        availableSockets.addAll(sharedSockets);
        sharedSockets.clear();
    }
}
