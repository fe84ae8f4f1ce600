package dev.effectcert.witness.rpc;

import dev.effectcert.evidence.stream.Batch;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.JsonServer;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves a replica to {@link RemoteReplica}s. */
public final class ReplicaServer {
    private final ReplicaApi replica;
    private final Executor eventLoop;

    /** Calls {@code replica} only on {@code eventLoop}. */
    public ReplicaServer(ReplicaApi replica, Executor eventLoop) {
        this.replica = replica;
        this.eventLoop = eventLoop;
    }

    public void addRoute(JsonServer server, int nodeIndex) {
        server.addSocketRoute(
                Frame.getSocketPath(nodeIndex),
                socket -> socket.handler(Frame.createParser(
                                socket, request -> eventLoop.execute(() -> serveRequest(socket, request))))
                        .drainHandler(_ -> socket.resume())
                        .exceptionHandler(_ -> socket.close()));
    }

    private void serveRequest(NetSocket socket, Frame request) {
        CompletableFuture<byte[]> response;
        try {
            response = dispatchRequest(request);
        } catch (IOException | IllegalArgumentException e) {
            response = CompletableFuture.failedFuture(e);
        }
        Futures.addCallbacks(
                response,
                body -> sendResponse(
                        socket, new Frame(request.callId(), Frame.Type.SUCCESS, "", 0, Frame.wrapBody(body))),
                failure -> sendResponse(
                        socket,
                        new Frame(
                                request.callId(),
                                Frame.Type.FAILURE,
                                String.valueOf(failure.getMessage()),
                                0,
                                Buffer.buffer())));
    }

    private CompletableFuture<byte[]> dispatchRequest(Frame request) throws IOException {
        String subject = request.subject();
        return switch (request.type()) {
            case APPEND ->
                replica.appendBatch(StreamKey.parse(subject), parseBatch(request))
                        .thenApply(Json::encode);
            case READ -> replica.readBatches(StreamKey.parse(subject), request.offset());
            case DESCRIBE -> replica.describeStream(StreamKey.parse(subject)).thenApply(Json::encode);
            case FENCE -> replica.fenceStream(StreamKey.parse(subject)).thenApply(Json::encode);
            case LIST_INVENTORY ->
                replica.listInventory(decodeBody(request, InventoryRequest.class))
                        .thenApply(Json::encode);
            case DESCRIBE_STREAMS ->
                replica.describeStreams(List.of(decodeBody(request, StreamKey[].class)))
                        .thenApply(Json::encode);
            case LIST_LOSSES ->
                replica.listLosses(decodeBody(request, Cursor.class)).thenApply(Json::encode);
            case DELETE_RUN -> replica.deleteRun(subject).thenApply(Json::encode);
            case SUCCESS, FAILURE -> throw new IOException("frame type " + request.type() + " is not a request");
        };
    }

    private static <T> T decodeBody(Frame request, Class<T> type) throws IOException {
        return Json.MAPPER.readValue(request.body().getBytes(), type);
    }

    private static Batch parseBatch(Frame request) throws IOException {
        List<Batch> batches = Batch.parseBatches(request.body().getBytes(), request.offset());
        if (batches.size() != 1) {
            throw new IOException("expected 1 batch in an append, got " + batches.size());
        }
        return batches.getFirst();
    }

    private static void sendResponse(NetSocket socket, Frame response) {
        socket.write(response.encode());
        if (socket.writeQueueFull()) {
            socket.pause();
        }
    }
}
