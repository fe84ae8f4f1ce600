package dev.effectcert.benchmarks;

import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.witness.rpc.VertxScheduler;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IOConsumer;

/** Three {@link RaftServer} processes. Thread-safe. */
final class RaftGroup {
    private final List<Address> clientAddresses;
    private final List<ProcessGroup> processes = new ArrayList<>();
    private final List<Path> appliedFiles = new ArrayList<>();
    private final AtomicInteger leaderIndex = new AtomicInteger();

    RaftGroup(Servers servers, String name) throws IOException {
        clientAddresses = servers.reserveAddresses();
        List<Address> raftAddresses = servers.reserveAddresses();
        for (int index = 0; index < Servers.REPLICA_COUNT; index++) {
            String memberName = name + "-" + index;
            appliedFiles.add(servers.getDirectory().resolve(memberName, RaftServer.APPLIED_FILE));
            processes.add(servers.startJava(
                    memberName,
                    RaftServer.class.getName(),
                    memberName,
                    raftAddresses.get(index).toString(),
                    Servers.joinAddresses("%2$s", raftAddresses),
                    clientAddresses.get(index).toString()));
        }
    }

    List<Address> getClientAddresses() {
        return clientAddresses;
    }

    RaftClient createClient(Context context) {
        return new RaftClient(context, clientAddresses, leaderIndex::lazySet);
    }

    /** Blocks until the group has committed an empty entry. */
    void awaitLeader() {
        Vertx vertx = VertxRuntime.createVertx(1);
        Context context = vertx.getOrCreateContext();
        CompletableFuture.completedFuture(new byte[0])
                .thenComposeAsync(createClient(context)::appendEntry, new VertxScheduler(context))
                .orTimeout(Servers.START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        VertxRuntime.awaitResult(vertx.close());
    }

    /** Lists the processes, starting with the one that acknowledged last. */
    List<ProcessGroup> listLeaderFirst() {
        List<ProcessGroup> ordered = new ArrayList<>(processes);
        Collections.swap(ordered, 0, leaderIndex.get());
        return ordered;
    }

    /** Reads the non-empty entries of the member that has applied the most. */
    void readEntries(IOConsumer<byte[]> consumer) throws IOException {
        Path file = Collections.max(
                appliedFiles, Comparator.comparingLong(path -> path.toFile().length()));
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (long remaining = Files.size(file); remaining > 0; ) {
                byte[] entry = input.readNBytes(input.readInt());
                remaining -= Integer.BYTES + entry.length;
                if (entry.length > 0) {
                    consumer.accept(entry);
                }
            }
        }
    }
}
