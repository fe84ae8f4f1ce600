package dev.effectcert.witness;

import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonServer;
import dev.effectcert.witness.replica.FileDisk;
import dev.effectcert.witness.replica.Replica;
import dev.effectcert.witness.replica.ReplicaState;
import dev.effectcert.witness.rpc.RemoteReplica;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.ReplicaServer;
import dev.effectcert.witness.rpc.VertxScheduler;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A running evidence replica on a real socket and a real disk. Its methods block, so no event loop may call them. */
public final class WitnessNode implements AutoCloseable {
    private static final int DISK_THREAD_COUNT = 64;

    private final VertxScheduler scheduler;
    private final FileDisk disk;
    private final List<RemoteReplica> peers;

    private final Replica replica;
    // The queue holds at most one commit for each stream and one read for each reader.
    private final ThreadPoolExecutor diskThreads = new ThreadPoolExecutor(
            DISK_THREAD_COUNT,
            DISK_THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("witness-disk-", 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private WitnessNode(
            Vertx vertx,
            Credentials credentials,
            JsonServer server,
            WitnessTopology topology,
            int nodeIndex,
            FileDisk disk)
            throws IOException {
        int shard = nodeIndex / ReplicaApi.REPLICA_COUNT;
        this.disk = disk;
        scheduler = new VertxScheduler(vertx.getOrCreateContext());

        peers = topology.createReplicas(shard, scheduler, credentials);
        replica = Replica.start(nodeIndex, disk, diskThreads, scheduler, new SecureRandom(), peers);
        new ReplicaServer(replica, scheduler).addRoute(server, nodeIndex);
    }

    /**
     * Scans {@code dataDirectory} and adds a route to {@code server}, which the caller starts and closes. The node stays
     * {@link ReplicaState#STALE} until both of its peers are listening.
     */
    public static WitnessNode start(
            Vertx vertx,
            Credentials credentials,
            JsonServer server,
            WitnessTopology topology,
            int nodeIndex,
            Path dataDirectory)
            throws IOException {
        FileDisk disk = FileDisk.open(dataDirectory);

        try {
            return new WitnessNode(vertx, credentials, server, topology, nodeIndex, disk);
        } catch (IOException | RuntimeException e) {

            disk.close();
            throw e;
        }
    }

    public ReplicaState getState() {
        return CompletableFuture.supplyAsync(replica::getState, scheduler).join();
    }

    @Override
    public void close() {

        scheduler.cancelTimers();
        peers.forEach(RemoteReplica::close);
        diskThreads.close();
        try {
            disk.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
