package dev.effectcert.experiment.race;

import io.netty.util.NetUtil;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The store of the control racers. A request is a string, a reply is a boolean, and each connection has a thread. */
final class RegisterService implements AutoCloseable {
    static final String READ = "READ ";
    static final String WRITE = "WRITE ";

    private final ServerSocket listener;
    private final Predicate<String> handler;

    RegisterService(Predicate<String> handler) throws IOException {
        this.handler = handler;
        listener = new ServerSocket(0, NetUtil.SOMAXCONN, NetUtil.LOCALHOST4);
        Thread.startVirtualThread(this::acceptConnections);
    }

    /** Returns boolean registers. A read or a write answers with the previous value, and any other request with false. */
    static Predicate<String> createRegisters() {
        Set<String> writtenKeys = ConcurrentHashMap.newKeySet();
        return request -> request.startsWith(WRITE)
                ? !writtenKeys.add(request.substring(WRITE.length()))
                : request.startsWith(READ) && writtenKeys.contains(request.substring(READ.length()));
    }

    /** The client side of one exchange. */
    static boolean sendRequest(Socket socket, String request) throws IOException {
        new DataOutputStream(socket.getOutputStream()).writeUTF(request);
        return new DataInputStream(socket.getInputStream()).readBoolean();
    }

    int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = listener.accept();
                Thread.startVirtualThread(() -> serveConnection(socket));
            }
        } catch (IOException _) {
            // The service was closed.
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            while (true) {
                output.writeBoolean(handler.test(input.readUTF()));
            }
        } catch (IOException _) {
            // The racer has disconnected.
        }
    }
}
