package dev.effectcert.variants.replicated;

import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.PeriodicTask;
import dev.effectcert.sdk.HostEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Leads a host's connections to the first member of the {@link ReplicatedStore} that says that it serves. Thread-safe. */
public final class FailoverRelay {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
    private static final Duration ROLE_LIFETIME = Duration.ofSeconds(1);

    private final Set<Socket> connections = new HashSet<>();
    private int servingIndex;
    private long lastConfirmationNs = System.nanoTime();

    private FailoverRelay() {}

    /** Returns the environment of this process, in which a replicated store has the ports of one that is not. */
    public static HostEnvironment relayEnvironment() throws IOException {
        Map<String, String> variables = new HashMap<>(System.getenv());
        List<InetSocketAddress> addresses = ReplicatedStore.listAddresses(ReplicatedStore.CLIENT_PORT_NAME, false);
        String proxyPort = variables.get(EnvironmentVariables.getServicePortName(StoreProxy.SERVICE_NAME));
        if (proxyPort != null) {
            variables.put(EnvironmentVariables.getServicePortName(HostContext.STORE_SERVICE), proxyPort);
            variables.put(
                    EnvironmentVariables.getClaimPortName(HostContext.STORE_SERVICE),
                    variables.get(EnvironmentVariables.getClaimPortName(StoreProxy.SERVICE_NAME)));
        } else if (!addresses.isEmpty()) {
            FailoverRelay relay = startRelay(addresses);
            variables.put(
                    EnvironmentVariables.getServicePortName(HostContext.STORE_SERVICE), relay.openPort(0, addresses));
            variables.put(
                    EnvironmentVariables.getClaimPortName(HostContext.STORE_SERVICE),
                    relay.openPort(0, ReplicatedStore.listAddresses(ReplicatedStore.CLIENT_PORT_NAME, true)));
        }
        return new HostEnvironment(variables);
    }

    /** Relays the connections to {@code port}, for all hosts. */
    static void servePort(int port) throws IOException {
        List<InetSocketAddress> addresses = ReplicatedStore.listAddresses(ReplicatedStore.CLIENT_PORT_NAME, false);
        var _ = startRelay(addresses).openPort(port, addresses);
    }

    private static FailoverRelay startRelay(List<InetSocketAddress> addresses) {
        FailoverRelay relay = new FailoverRelay();
        addresses.forEach(address -> relay.startProbes(address, addresses.indexOf(address)));
        return relay;
    }

    private void startProbes(InetSocketAddress address, int index) {
        ReconnectingChannel channel = new ReconnectingChannel(address);
        var _ = new PeriodicTask(PROBE_INTERVAL, 1, () -> {
            if (channel.exchangeMessage(ReplicatedStore.ROLE_PROBE) != null) {
                confirmMember(index);
            }
        });
    }

    private synchronized void confirmMember(int index) {
        if (index > servingIndex && System.nanoTime() - lastConfirmationNs < ROLE_LIFETIME.toNanos()) {
            return;
        }
        lastConfirmationNs = System.nanoTime();
        if (index != servingIndex) {
            servingIndex = index;
            try {
                for (Socket connection : connections) {
                    connection.close();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            connections.clear();
        }
    }

    private String openPort(int port, List<InetSocketAddress> addresses) throws IOException {
        ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        Sockets.acceptConnections(listener, client -> {
            InetSocketAddress address = addresses.get(addConnection(client));
            try (Socket server = new Socket(address.getAddress(), address.getPort())) {
                client.setTcpNoDelay(true);
                server.setTcpNoDelay(true);
                Sockets.startHandler(client, _ -> server.getInputStream().transferTo(client.getOutputStream()));
                client.getInputStream().transferTo(server.getOutputStream());
            }
        });
        return Integer.toString(listener.getLocalPort());
    }

    /** Returns the index of the member to which {@code client} must lead. */
    private synchronized int addConnection(Socket client) {
        connections.removeIf(Socket::isClosed);
        connections.add(client);
        return servingIndex;
    }
}
