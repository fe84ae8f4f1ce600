package dev.effectcert.witness.simulation;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.witness.replica.Replica;
import dev.effectcert.witness.rpc.Cursor;
import dev.effectcert.witness.rpc.Futures;
import dev.effectcert.witness.rpc.InventoryRequest;
import dev.effectcert.witness.rpc.InventoryResponse;
import dev.effectcert.witness.rpc.Losses;
import dev.effectcert.witness.rpc.ReplicaApi;
import dev.effectcert.witness.rpc.StreamKey;
import dev.effectcert.witness.rpc.StreamState;
import dev.effectcert.witness.rpc.Vote;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries calls to replicas, and loses, delays, reorders and duplicates their messages. */
final class SimulatedNetwork {
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(600);

    record Direction(String source, String destination) {}

    private final Random random;
    final List<Direction> blockedDirections = new ArrayList<>();
    double faultProbability;
    long listedStreamCount;

    SimulatedNetwork(Random random) {
        this.random = random;
    }

    ReplicaApi createLink(SimulatedProcess caller, SimulatedNode node) {
        return new Link(caller, node);
    }

    private void sendMessage(SimulatedProcess source, SimulatedProcess destination, Runnable delivery) {
        if (blockedDirections.contains(new Direction(source.name, destination.name)) || drawFault()) {
            return;
        }
        for (int copyCount = drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
            destination.scheduleTask(Duration.ofNanos(random.nextLong(drawFault() ? 500_000_000 : 500_000)), delivery);
        }
    }

    private boolean drawFault() {
        return random.nextDouble() < faultProbability;
    }

    private final class Link implements ReplicaApi {
        private final SimulatedProcess caller;
        private final SimulatedNode node;

        Link(SimulatedProcess caller, SimulatedNode node) {
            this.caller = caller;
            this.node = node;
        }

        @Override
        public CompletableFuture<Vote> appendBatch(StreamKey key, Batch batch) {
            return startCall(replica -> replica.appendBatch(key, batch));
        }

        @Override
        public CompletableFuture<byte[]> readBatches(StreamKey key, long offset) {
            return startCall(replica -> replica.readBatches(key, offset));
        }

        @Override
        public CompletableFuture<StreamState> describeStream(StreamKey key) {
            return startCall(replica -> replica.describeStream(key));
        }

        @Override
        public CompletableFuture<StreamState> fenceStream(StreamKey key) {
            return startCall(replica -> replica.fenceStream(key));
        }

        @Override
        public CompletableFuture<InventoryResponse> listInventory(InventoryRequest request) {
            return startCall(replica -> replica.listInventory(request).thenApply(response -> {
                listedStreamCount += response.changes().streams().size();
                return response;
            }));
        }

        @Override
        public CompletableFuture<List<StreamState>> describeStreams(List<StreamKey> keys) {
            return startCall(replica -> replica.describeStreams(keys));
        }

        @Override
        public CompletableFuture<Losses> listLosses(Cursor cursor) {
            return startCall(replica -> replica.listLosses(cursor));
        }

        @Override
        public CompletableFuture<Integer> deleteRun(String runId) {
            return startCall(replica -> replica.deleteRun(runId));
        }

        private <T> CompletableFuture<T> startCall(Function<ReplicaApi, CompletableFuture<T>> call) {
            SimulatedProcess server = node.process;
            Replica replica = node.replica;
            if (!server.isAlive()) {
                return CompletableFuture.failedFuture(new IOException("connection refused"));
            }
            CompletableFuture<T> result = new CompletableFuture<>();
            caller.scheduleTask(CALL_TIMEOUT, () -> {
                if (!result.isDone()) {
                    result.completeExceptionally(new IOException("timeout"));
                }
            });
            sendMessage(
                    caller,
                    server,
                    () -> Futures.addCallbacks(
                            call.apply(replica),
                            response -> sendMessage(server, caller, () -> result.complete(response)),
                            failure -> sendMessage(server, caller, () -> result.completeExceptionally(failure))));
            return result;
        }
    }
}
