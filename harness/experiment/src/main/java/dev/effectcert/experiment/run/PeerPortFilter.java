package dev.effectcert.experiment.run;

import dev.effectcert.proxy.SocketTable;
import dev.effectcert.supervisor.sandbox.network.SocketPeers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rules out a connection without a {@link SocketTable}, which lists every socket of a namespace and so can take seconds.
 * Not thread-safe.
 */
final class PeerPortFilter {
    /** A copy of a descriptor delays its close, so each connection is copied once. */
    private final Map<String, Integer> peerPortsBySocket = new HashMap<>();

    /** Returns false only if no socket of the processes is connected to one of {@code ports}. */
    boolean mayBeConnected(List<Path> processDirectories, Set<Integer> ports) {
        return SocketTable.listSockets(processDirectories).entrySet().stream()
                .anyMatch(socket -> mayBeConnected(socket.getKey(), socket.getValue(), ports));
    }

    private boolean mayBeConnected(Path descriptor, String socket, Set<Integer> ports) {
        try {
            if (!peerPortsBySocket.containsKey(socket)) {
                SocketPeers.findPeerPort(descriptor).ifPresent(port -> peerPortsBySocket.put(socket, port));
            }
            return ports.contains(peerPortsBySocket.getOrDefault(socket, 0));
        } catch (IOException _) {
            // If the descriptor is still open, the kernel has denied the copy.
            return SocketTable.readTarget(descriptor).equals(socket);
        }
    }
}
