package dev.effectcert.lab.node;

import dev.effectcert.protocol.Json;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.OpenOptions;
import io.vertx.core.http.HttpClosedException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.streams.Pipe;
import io.vertx.core.streams.ReadStream;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One HTTP request that is handled on a thread of its own, so its methods block. */
public record HttpCall(RoutingContext routing, Context eventLoop) {
    // Hashing and fsync would occupy the carriers of virtual threads, which the registry's Raft calls need.
    private static final Executor THREADS = new ThreadPoolExecutor(
            0,
            512,
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("http-call-", 0).factory(),
            (_, pool) -> {
                throw new HttpStatusException(503, pool.getMaximumPoolSize() + " requests are in progress");
            });

    /** Sends the response, or throws. The router's failure handler receives any exception. */
    @FunctionalInterface
    public interface CallHandler {
        void handleCall(HttpCall call) throws IOException, InterruptedException;
    }

    public static Handler<RoutingContext> createHandler(CallHandler handler) {
        return routing -> {
            routing.request().pause();
            // Discards a body that the handler did not read, so that the client gets to read the response.
            routing.addEndHandler(_ -> routing.request().resume());
            HttpCall call = new HttpCall(routing, routing.vertx().getOrCreateContext());
            THREADS.execute(() -> {
                try {
                    handler.handleCall(call);
                } catch (IOException | InterruptedException | RuntimeException | Error e) {
                    call.eventLoop.runOnContext(_ -> routing.fail(e));
                }
            });
        };
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(routing.pathParam(name));
    }

    public @Nullable String getQueryParameter(String name) {
        return routing.queryParams().get(name);
    }

    public byte[] receiveBytes(int maxBytes) {
        return awaitOnEventLoop(() -> acceptBody(maxBytes).resume().body()).getBytes();
    }

    public void receiveFile(Path file, long maxBytes) {
        awaitOnEventLoop(() -> writeStream(routing.vertx(), acceptBody(maxBytes), file));
    }

    public void sendJson(Object value) {
        Buffer body = Buffer.buffer(Json.encode(value));
        awaitOnEventLoop(() -> routing.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .end(body));
    }

    public void sendFile(Path file, String contentType) {
        awaitOnEventLoop(() -> routing.response()
                .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                .sendFile(file.toString()));
    }

    /** Copies {@code stream} into {@code file}. Call it on the stream's event loop. */
    public static Future<Void> writeStream(Vertx vertx, ReadStream<Buffer> stream, Path file) {
        Pipe<Buffer> pipe = stream.pipe();
        return vertx.fileSystem()
                .open(file.toString(), new OpenOptions().setTruncateExisting(true))
                .compose(output -> pipe.to(output).compose(_ -> checkLength(file, output.getWritePos())));
    }

    /** A pipe ignores the failure of a write that completes after its source has ended. */
    private static Future<Void> checkLength(Path file, long expectedBytes) {
        long length = file.toFile().length();
        return length == expectedBytes
                ? Future.succeededFuture()
                : Future.failedFuture(new IOException(
                        "only %d of %d bytes were written; the disk may be full".formatted(length, expectedBytes)));
    }

    /** Returns the declared size of the body, and refuses a request without one or above {@code maxBytes}. */
    public long getContentLength(long maxBytes) {
        String length = routing.request().getHeader(HttpHeaders.CONTENT_LENGTH);
        if (length == null || routing.request().headers().contains(HttpHeaders.TRANSFER_ENCODING)) {
            throw new HttpStatusException(411, "the request needs a Content-Length header");
        }
        if (Long.parseLong(length) > maxBytes) {
            throw new HttpStatusException(
                    413, "the request body has " + length + " bytes, above the limit of " + maxBytes);
        }
        return Long.parseLong(length);
    }

    private HttpServerRequest acceptBody(long maxBytes) {
        getContentLength(maxBytes);
        if (routing.response().closed()) {
            // No handler that is set now would be called.
            throw new HttpClosedException("the client closed the connection");
        }
        if (routing.request().headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
            routing.response().writeContinue();
        }
        return routing.request();
    }

    private <T> T awaitOnEventLoop(Supplier<Future<T>> operation) {
        Promise<T> result = Promise.promise();
        eventLoop.runOnContext(
                _ -> Future.succeededFuture().compose(_ -> operation.get()).onComplete(result));
        return VertxRuntime.awaitResult(result.future());
    }
}
