package dev.effectcert.sdk;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Routes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends the effects of many threads over one connection, which its own thread owns. That thread writes all queued
 * requests at once and then reads their responses, so one wake-up of the host serves a whole batch.
 */
final class EffectPipeline implements AutoCloseable {
    private static final int MAX_BATCH_SIZE = 128;

    private final InetSocketAddress address;
    private final Map<String, String> headers;
    private final Duration timeout;
    // Each caller blocks, so the number of threads bounds the queue.
    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final Thread sender;
    private @Nullable JsonConnection connection;
    private volatile boolean isClosed;

    private record Call(Effect effect, long deadlineNs, CompletableFuture<JsonConnection.Response> response) {
        /** The minimum is 1 ms, because a socket timeout of zero means none. */
        Duration getRemainingTime() {
            return Duration.ofNanos(Math.max(1_000_000, deadlineNs - System.nanoTime()));
        }
    }

    /** {@code timeout} includes a call's time in the queue. */
    EffectPipeline(InetSocketAddress address, Map<String, String> headers, Duration timeout) {
        this.address = address;
        this.headers = headers;
        this.timeout = timeout;
        sender = Thread.startVirtualThread(this::sendBatches);
    }

    /** A failure or timeout of one request also fails the later ones of its batch. */
    JsonConnection.Response postEffect(Effect effect) throws IOException {
        Call call = new Call(effect, System.nanoTime() + timeout.toNanos(), new CompletableFuture<>());
        calls.add(call);
        if (isClosed) {
            failQueuedCalls();
        }
        try {
            return call.response().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        sender.interrupt();
        failQueuedCalls();
    }

    private void failQueuedCalls() {
        for (Call call = calls.poll(); call != null; call = calls.poll()) {
            call.response().completeExceptionally(new IOException("the gateway client is closed"));
        }
    }

    private void sendBatches() {
        List<Call> batch = new ArrayList<>();
        try {
            while (true) {
                batch.add(calls.take());
                calls.drainTo(batch, MAX_BATCH_SIZE - 1);
                sendBatch(batch);
                batch.clear();
            }
        } catch (InterruptedException _) {
            closeConnection();
        }
    }

    private void sendBatch(List<Call> batch) {
        List<byte[]> effects = new ArrayList<>(batch.size());
        batch.forEach(call -> effects.add(ContractJson.encodeEffect(call.effect())));
        try {
            if (connection == null) {
                connection = new JsonConnection(
                        new Socket(), address, batch.getFirst().getRemainingTime());
            }
            connection.sendRequests(
                    Routes.EFFECTS, headers, effects, batch.getFirst().getRemainingTime());
            for (Call call : batch) {
                call.response().complete(connection.receiveResponse(call.getRemainingTime()));
            }
        } catch (IOException e) {
            closeConnection();
            batch.forEach(call -> call.response().completeExceptionally(e));
        }
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }
}
