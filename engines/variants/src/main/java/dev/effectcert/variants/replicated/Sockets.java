package dev.effectcert.variants.replicated;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;

/** Gives each connection a virtual thread. */
final class Sockets {
    /** Returns or throws when the connection has ended. */
    interface Handler {
        void handleConnection(Socket socket) throws IOException;
    }

    private Sockets() {}

    static void acceptConnections(ServerSocket listener, Handler handler) {
        Thread.ofPlatform().start(() -> {
            try {
                while (true) {
                    startHandler(listener.accept(), handler);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Closes {@code socket} once {@code handler} has ended. */
    static void startHandler(Socket socket, Handler handler) {
        Thread.startVirtualThread(() -> {
            try (socket) {
                handler.handleConnection(socket);
            } catch (IOException _) {
                // The client reconnects, and resends its unanswered requests.
            }
        });
    }
}
