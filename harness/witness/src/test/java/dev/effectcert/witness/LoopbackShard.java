package dev.effectcert.witness;

import static org.awaitility.Awaitility.await;

import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.replica.ReplicaState;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Three witness nodes on real sockets and a real disk. */
final class LoopbackShard implements AutoCloseable {
    final Vertx vertx = VertxRuntime.createVertx(2);
    final Credentials credentials = Credentials.generateRandom();
    final WitnessTopology topology;
    private final Path directory;
    private final List<Socket> portReservations = new ArrayList<>();
    private final Map<Integer, WitnessNode> nodes = new HashMap<>();
    private final Map<Integer, JsonServer> servers = new HashMap<>();

    LoopbackShard(Path directory) throws IOException {
        this.directory = directory;
        for (int index = 0; index < 3; index++) {
            // A bound socket that does not listen keeps the port from other processes while its node is down.
            Socket reservation = new Socket();
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            portReservations.add(reservation);
        }
        topology = new WitnessTopology(portReservations.stream()
                .map(socket -> Address.ofLoopback(socket.getLocalPort()))
                .toList());
        for (int index = 0; index < 3; index++) {
            startNode(index, "node" + index);
        }
        awaitCurrent();
    }

    void startNode(int index, String directoryName) throws IOException {
        JsonServer server = new JsonServer(vertx, credentials, topology.nodes().get(index));
        nodes.put(
                index,
                WitnessNode.start(vertx, credentials, server, topology, index, directory.resolve(directoryName)));
        servers.put(index, server);
        server.start();
    }

    void stopNode(int index) {
        servers.remove(index).close();
        nodes.remove(index).close();
    }

    void awaitCurrent() {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> nodes.values().stream().allMatch(node -> node.getState() == ReplicaState.CURRENT));
    }

    @Override
    public void close() throws IOException {
        List.copyOf(nodes.keySet()).forEach(this::stopNode);
        VertxRuntime.awaitResult(vertx.close());
        for (Socket reservation : portReservations) {
            reservation.close();
        }
    }
}
