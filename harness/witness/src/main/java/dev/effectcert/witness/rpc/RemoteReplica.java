package dev.effectcert.witness.rpc;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica behind a socket, connected on demand. Any thread may call it; the scheduler's event loop owns its state. */
public final class RemoteReplica implements ReplicaApi, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteReplica.class);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    private static final byte[] NO_BODY = {};

    private final VertxScheduler scheduler;
    private final Credentials credentials;
    private final Address address;
    private final int nodeIndex;
    private final AtomicLong nextCallId = new AtomicLong();
    private @Nullable JsonClient client;
    private @Nullable ReplicaConnection connection;
    private boolean refusalLogged;
    private boolean closed;

    public RemoteReplica(VertxScheduler scheduler, Credentials credentials, Address address, int nodeIndex) {
        credentials.checkAddress(address);
        this.scheduler = scheduler;
        this.credentials = credentials;
        this.address = address;
        this.nodeIndex = nodeIndex;
    }

    @Override
    public CompletableFuture<Vote> appendBatch(StreamKey key, Batch batch) {
        return startCall(
                Frame.Type.APPEND,
                key.toString(),
                batch.getOffset(),
                batch.getBytes(),
                body -> Json.decode(body.getBytes(), Vote.class));
    }

    @Override
    public CompletableFuture<byte[]> readBatches(StreamKey key, long offset) {
        return startCall(Frame.Type.READ, key.toString(), offset, NO_BODY, Buffer::getBytes);
    }

    @Override
    public CompletableFuture<StreamState> describeStream(StreamKey key) {
        return startJsonCall(Frame.Type.DESCRIBE, key.toString(), StreamState.class);
    }

    @Override
    public CompletableFuture<StreamState> fenceStream(StreamKey key) {
        return startJsonCall(Frame.Type.FENCE, key.toString(), StreamState.class);
    }

    @Override
    public CompletableFuture<InventoryResponse> listInventory(InventoryRequest request) {
        return sendJson(Frame.Type.LIST_INVENTORY, request, InventoryResponse.class);
    }

    @Override
    public CompletableFuture<List<StreamState>> describeStreams(List<StreamKey> keys) {
        return sendJson(Frame.Type.DESCRIBE_STREAMS, keys, StreamState[].class).thenApply(List::of);
    }

    @Override
    public CompletableFuture<Losses> listLosses(Cursor cursor) {
        return sendJson(Frame.Type.LIST_LOSSES, cursor, Losses.class);
    }

    @Override
    public CompletableFuture<Integer> deleteRun(String runId) {
        return startJsonCall(Frame.Type.DELETE_RUN, runId, Integer.class);
    }

    @Override
    public void close() {
        scheduler.execute(() -> {
            closed = true;
            if (connection != null && client != null) {
                connection.failConnection(new IOException("client closed"));
                Thread.startVirtualThread(client::close);
            }
        });
    }

    private <T> CompletableFuture<T> startJsonCall(Frame.Type type, String subject, Class<T> responseType) {
        return startCall(type, subject, 0, NO_BODY, body -> Json.decode(body.getBytes(), responseType));
    }

    private <T> CompletableFuture<T> sendJson(Frame.Type type, Object request, Class<T> responseType) {
        return startCall(type, "", 0, Json.encode(request), body -> Json.decode(body.getBytes(), responseType));
    }

    private <T> CompletableFuture<T> startCall(
            Frame.Type type, String subject, long offset, byte[] body, Function<Buffer, T> decoder) {
        Frame request = new Frame(nextCallId.getAndIncrement(), type, subject, offset, Frame.wrapBody(body));
        ReplicaConnection.Call<T> call = new ReplicaConnection.Call<>(request, decoder, new CompletableFuture<>());
        if (scheduler.isOnEventLoop()) {
            sendCall(call);
        } else {
            scheduler.execute(() -> sendCall(call));
        }
        return call.result();
    }

    private void sendCall(ReplicaConnection.Call<?> call) {
        if (closed) {
            call.result().completeExceptionally(new IOException("client closed"));
            return;
        }
        if (connection == null || connection.hasBeenFailedFor(RECONNECT_DELAY)) {
            connection = openConnection();
        }
        connection.sendCall(call);
    }

    private ReplicaConnection openConnection() {
        if (client == null) {
            // A client's sockets belong to the event loop that created it.
            client = new JsonClient(scheduler.getVertx(), credentials);
        }
        return new ReplicaConnection(
                scheduler,
                client.openSocket(address, Frame.getSocketPath(nodeIndex), CONNECT_TIMEOUT)
                        .onFailure(this::logRefusal));
    }

    private void logRefusal(Throwable failure) {
        if (failure instanceof HttpStatusException && !refusalLogged) {
            refusalLogged = true;
            LOG.warn("{} refused a connection for witness node {}: {}", address, nodeIndex, failure.getMessage());
        }
    }
}
