package dev.effectcert.witness.simulation;

import dev.effectcert.evidence.StreamId;
import dev.effectcert.witness.reader.ShardClient;
import dev.effectcert.witness.replica.ReplicaState;
import dev.effectcert.witness.rpc.ByteRange;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.StreamKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Shards of simulated nodes, and the only source of randomness in a simulation. */
final class SimulatedCluster {
    static final String RUN_ID = "run-1";

    final SimulatedClock clock = new SimulatedClock();
    final Random random;
    final SimulatedNetwork network;
    final int shardCount;
    final List<SimulatedNode> nodes;

    SimulatedCluster(long seed, int shardCount) {
        // The first values of java.util.Random are alike for consecutive seeds.
        random = new Random(new SplittableRandom(seed).nextLong());
        network = new SimulatedNetwork(random);
        this.shardCount = shardCount;
        nodes = IntStream.range(0, shardCount * ReplicaApi.REPLICA_COUNT)
                .mapToObj(index -> new SimulatedNode(index, this))
                .toList();
        nodes.forEach(SimulatedNode::startReplica);
    }

    List<SimulatedNode> listNodes(int shard) {
        return nodes.stream().filter(node -> node.getShard() == shard).toList();
    }

    List<ReplicaApi> createLinks(SimulatedProcess caller, int shard) {
        return listNodes(shard).stream()
                .map(node -> network.createLink(caller, node))
                .toList();
    }

    ShardClient createClient(int shard) {
        SimulatedProcess coordinator = new SimulatedProcess("coordinator", clock);
        return new ShardClient(coordinator, createLinks(coordinator, shard), Duration.ofSeconds(30));
    }

    /** Tests whether every node is current, and has the same bytes as its peers in every range that it lists. */
    boolean hasThreeCopies() {
        return nodes.stream()
                        .allMatch(node -> node.process.isAlive() && node.replica.getState() == ReplicaState.CURRENT)
                && IntStream.range(0, shardCount)
                        .allMatch(shard -> listNodes(shard).stream()
                                        .map(SimulatedCluster::readStreams)
                                        .distinct()
                                        .count()
                                == 1);
    }

    private static List<ByteBuffer> readStreams(SimulatedNode node) {
        List<ByteBuffer> contents = new ArrayList<>();
        for (int lane = 0; lane < Simulation.LANE_COUNT; lane++) {
            StreamKey key = new StreamKey(RUN_ID, new StreamId(0, lane, node.getShard()));
            for (ByteRange range : node.replica.describeStream(key).resultNow().ranges()) {
                try {
                    contents.add(ByteBuffer.wrap(
                            node.disk.readBytes(key + ".stream", range.start(), (int) (range.end() - range.start()))));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        return contents;
    }
}
