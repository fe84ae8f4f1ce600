package dev.effectcert.lab.store;

import dev.effectcert.lab.node.HttpCall;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.file.AsyncFile;
import io.vertx.core.file.OpenOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Sends files to other nodes, and fetches files from them. Thread-safe. */
record FileTransfer(Vertx vertx, JsonClient client) {
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final long MIN_BYTES_PER_SECOND = 1 << 20;

    Future<Void> uploadFile(Address node, String uri, Path file) {
        return vertx.fileSystem()
                .open(file.toString(), new OpenOptions().setWrite(false).setCreate(false))
                .compose(content -> content.size()
                        .compose(byteCount -> sendContent(node, uri, content, byteCount))
                        .eventually(content::close));
    }

    /** Blocks, and throws the exceptions of {@link JsonClient}. {@code byteCount} is the expected size. */
    void downloadFile(Address node, String uri, long byteCount, Path file) throws IOException {
        // A write of an abandoned download may still be queued, and must not reach the new file.
        Files.deleteIfExists(file);
        VertxRuntime.awaitResult(client.sendRequest(
                node,
                HttpMethod.GET,
                uri,
                computeTimeout(byteCount),
                request -> failIfStalled(
                        request.send()
                                .compose(JsonClient::checkStatus)
                                .compose(response -> HttpCall.writeStream(vertx, response, file)),
                        file.toFile()::length)));
    }

    private Future<Void> sendContent(Address node, String uri, AsyncFile content, long byteCount) {
        return client.sendRequest(
                node,
                HttpMethod.PUT,
                uri,
                computeTimeout(byteCount),
                request -> request.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(byteCount))
                        .send(content.setReadBufferSize(1 << 18))
                        .compose(JsonClient::checkStatus)
                        .compose(HttpClientResponse::end));
    }

    /** The timeout of a large transfer is too long to wait for a node that has become silent. Call it on an event loop. */
    private Future<Void> failIfStalled(Future<Void> transfer, LongSupplier receivedBytes) {
        Promise<Void> result = Promise.promise();
        AtomicLong previousBytes = new AtomicLong(-1);
        long timerId = vertx.setPeriodic(STALL_CHECK_INTERVAL.toMillis(), _ -> {
            long byteCount = receivedBytes.getAsLong();
            if (previousBytes.getAndSet(byteCount) == byteCount) {
                result.tryFail(new TimeoutException("no data arrived for " + STALL_CHECK_INTERVAL.toSeconds() + " s"));
            }
        });
        transfer.onComplete(result::tryComplete, result::tryFail);
        return result.future().andThen(_ -> vertx.cancelTimer(timerId));
    }

    private static Duration computeTimeout(long byteCount) {
        return MIN_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
    }
}
