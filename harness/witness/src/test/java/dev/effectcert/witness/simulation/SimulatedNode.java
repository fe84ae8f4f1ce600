package dev.effectcert.witness.simulation;

import dev.effectcert.witness.replica.Replica;
import dev.effectcert.witness.rpc.ReplicaApi;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;

/** A machine that runs the production replica. */
final class SimulatedNode {
    final int index;
    final SimulatedDisk disk;
    SimulatedProcess process;
    Replica replica;
    long maxDiskLatencyNs = 1_000_000;
    private final SimulatedCluster cluster;

    SimulatedNode(int index, SimulatedCluster cluster) {
        this.index = index;
        this.cluster = cluster;
        disk = new SimulatedDisk(cluster.random);
        process = new SimulatedProcess("node" + index, cluster.clock);
        process.kill();
    }

    int getShard() {
        return index / ReplicaApi.REPLICA_COUNT;
    }

    void startReplica() {
        if (process.isAlive()) {
            return;
        }
        SimulatedProcess started = new SimulatedProcess(process.name, cluster.clock);
        Executor diskThreads =
                task -> started.scheduleTask(Duration.ofNanos(cluster.random.nextLong(maxDiskLatencyNs)), task);

        try {
            replica = Replica.start(
                    index, disk, diskThreads, started, cluster.random, cluster.createLinks(started, getShard()));
            process = started;
        } catch (IOException e) {
            cluster.clock.scheduleTask(50_000_000, this::startReplica);
        }
    }

    /** Kills the replica, applies {@code diskFault}, and restarts the replica after {@code downtimeNs}. */
    void crashReplica(long downtimeNs, Runnable diskFault) {
        process.kill();
        disk.pendingCrash = null;
        diskFault.run();
        cluster.clock.scheduleTask(downtimeNs, this::startReplica);
    }
}
