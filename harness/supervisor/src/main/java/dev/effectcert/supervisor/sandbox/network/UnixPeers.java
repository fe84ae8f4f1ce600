package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Finds the peer of a descendant's Unix socket, which /proc does not show. It works across network namespaces. */
public final class UnixPeers {
    private static final int AF_UNIX = 1;

    private UnixPeers() {}

    /**
     * Returns the peer's address as /proc/net/unix spells it, or empty if it has none or the socket is gone.
     *
     * @param descriptor a path such as /proc/7/fd/3
     */
    public static Optional<String> findPeerAddress(Path descriptor) {
        try {
            return SocketPeers.readAddress(descriptor, Set.of(AF_UNIX))
                    .map(address -> new String(address, StandardCharsets.ISO_8859_1))
                    .filter(name -> !name.isEmpty())
                    .map(name -> name.replace("\0", name.startsWith("\0") ? "@" : ""));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
