package dev.effectcert.transport;

import io.vertx.core.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An IP address that stands for 127.0.0.1 of one {@link Network}, for the clients of
 * {@link VertxRuntime#createVertxForAliases}. Vert.x passes nothing else from a request to its transport. Thread-safe.
 */
public final class NetworkAlias implements AutoCloseable {
    private static final Map<String, Network> NETWORKS_BY_ALIAS = new ConcurrentHashMap<>();

    private final Network network;
    private final String ipAddress;

    public NetworkAlias(Network network) {
        this.network = network;
        String candidate;
        do {
            int number = ThreadLocalRandom.current().nextInt(1 << 16);
            candidate = "127.101." + (number >> 8) + "." + (number & 0xff);
        } while (NETWORKS_BY_ALIAS.putIfAbsent(candidate, network) != null);
        ipAddress = candidate;
    }

    public SocketAddress getAddress(int port) {
        return SocketAddress.inetSocketAddress(port, ipAddress);
    }

    @Override
    public void close() {
        NETWORKS_BY_ALIAS.remove(ipAddress, network);
    }

    static @Nullable Network findNetwork(SocketAddress address) {
        return address.isInetSocket() ? NETWORKS_BY_ALIAS.get(address.host()) : null;
    }
}
