package dev.effectcert.witness.simulation;

import dev.effectcert.witness.rpc.ReplicaApi;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/** Applies random faults, each of which ends by itself. */
final class FaultInjector {
    static final long MAX_FAULT_NS = 800_000_000;

    private enum Kind {
        KILL,
        POWER_LOSS,
        CLUSTER_POWER_LOSS,
        PAUSE,
        PARTITION,
        LOSSY_NETWORK,
        SLOW_SHARD,
        FAILING_DISK,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_DISK
    }

    private final SimulatedCluster cluster;
    private final Random random;
    private final boolean losesManyDisks;
    private final Map<Integer, SortedMap<String, byte[]>> snapshots = new HashMap<>();

    /** Unless {@code losesManyDisks}, only one replica of each shard loses synced data during a period. */
    FaultInjector(SimulatedCluster cluster, boolean losesManyDisks) {
        this.cluster = cluster;
        this.random = cluster.random;
        this.losesManyDisks = losesManyDisks;
    }

    /** Each period draws from a random subset of the kinds, because all kinds together mostly keep nodes down. */
    void schedulePeriod(long periodNs) {
        List<Kind> kinds = new ArrayList<>(EnumSet.allOf(Kind.class));
        Collections.shuffle(kinds, random);
        int kindCount = 1 + random.nextInt(kinds.size());
        int unreliableReplica = random.nextInt(ReplicaApi.REPLICA_COUNT);
        for (SimulatedNode node : cluster.nodes) {
            cluster.clock.scheduleTask(
                    random.nextLong(periodNs), () -> snapshots.put(node.index, node.disk.createSnapshot()));
        }
        for (int faultCount = random.nextInt(24); faultCount > 0; faultCount--) {
            Kind kind = kinds.get(random.nextInt(kindCount));
            SimulatedNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
            SimulatedNode unreliableNode =
                    losesManyDisks ? node : cluster.listNodes(node.getShard()).get(unreliableReplica);
            long durationNs = random.nextLong(random.nextBoolean() ? MAX_FAULT_NS : MAX_FAULT_NS / 20);
            cluster.clock.scheduleTask(
                    random.nextLong(periodNs), () -> applyFault(kind, node, unreliableNode, durationNs));
        }
    }

    private void applyFault(Kind kind, SimulatedNode node, SimulatedNode unreliableNode, long durationNs) {
        switch (kind) {
            case KILL -> crashDuringWrite(node, () -> node.crashReplica(durationNs, () -> {}));
            case POWER_LOSS -> crashDuringWrite(node, () -> node.crashReplica(durationNs, node.disk::losePower));
            case CLUSTER_POWER_LOSS ->
                crashDuringWrite(
                        node,
                        () -> cluster.nodes.forEach(
                                each -> each.crashReplica(random.nextLong(durationNs + 1), each.disk::losePower)));
            case PAUSE -> node.process.pauseFor(durationNs);
            case PARTITION -> startPartition(durationNs);
            case LOSSY_NETWORK -> {
                cluster.network.faultProbability = random.nextDouble(0.4);
                cluster.clock.scheduleTask(durationNs, () -> cluster.network.faultProbability = 0);
            }
            case SLOW_SHARD ->
                cluster.listNodes(node.getShard()).forEach(each -> {
                    each.maxDiskLatencyNs += 100_000_000;
                    cluster.clock.scheduleTask(durationNs, () -> each.maxDiskLatencyNs -= 100_000_000);
                });
            case FAILING_DISK -> {
                node.disk.failureProbability = random.nextBoolean() ? 1 : 0.2;
                cluster.clock.scheduleTask(durationNs, () -> node.disk.failureProbability = 0);
            }
            case EMPTY_DISK ->
                unreliableNode.crashReplica(durationNs, () -> unreliableNode.disk.restoreSnapshot(new TreeMap<>()));
            case OLD_DISK ->
                unreliableNode.crashReplica(
                        durationNs,
                        () -> unreliableNode.disk.restoreSnapshot(
                                snapshots.getOrDefault(unreliableNode.index, new TreeMap<>())));
            case CORRUPT_DISK -> unreliableNode.disk.flipRandomBits();
        }
    }

    private void crashDuringWrite(SimulatedNode node, Runnable crash) {
        node.disk.pendingCrash = crash;
        cluster.clock.scheduleTask(10_000_000, () -> {
            if (node.disk.pendingCrash != null) {
                node.disk.pendingCrash.run();
            }
        });
    }

    /** Blocks each direction between two processes independently. */
    private void startPartition(long durationNs) {
        List<String> names = new ArrayList<>(List.of("coordinator", "agent"));
        cluster.nodes.forEach(node -> names.add(node.process.name));
        for (String source : names) {
            for (String destination : names) {
                if (random.nextInt(5) == 0) {
                    var direction = new SimulatedNetwork.Direction(source, destination);
                    cluster.network.blockedDirections.add(direction);
                    cluster.clock.scheduleTask(durationNs, () -> cluster.network.blockedDirections.remove(direction));
                }
            }
        }
    }
}
