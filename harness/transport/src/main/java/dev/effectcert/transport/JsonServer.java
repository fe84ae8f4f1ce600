package dev.effectcert.transport;

import dev.effectcert.protocol.Json;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClosedException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An internal HTTP server on which every route requires the bearer token. Add routes, then {@link #start}. */
public final class JsonServer implements AutoCloseable {
    /** The limit on a JSON request body. Larger transfers use a streaming route. */
    public static final int MAX_BODY_BYTES = 32 << 20;

    static final String BEARER_PREFIX = "Bearer ";

    private static final Logger LOG = LoggerFactory.getLogger(JsonServer.class);

    private final Address address;
    private final HttpServer server;
    private final Router router;

    /** Throws {@link IllegalArgumentException} for a non-loopback {@code address} without TLS. */
    public JsonServer(Vertx vertx, Credentials credentials, Address address) {
        this.address = address;
        server = vertx.createHttpServer(
                SocketOptions.configureServer(vertx, new HttpServerOptions(), credentials, address)
                        .setHttp2ClearTextEnabled(false));
        server.connectionHandler(
                connection -> connection.exceptionHandler(failure -> LOG.debug("connection failed", failure)));
        router = Router.router(vertx);
        router.route().handler(call -> checkToken(call, credentials)).failureHandler(JsonServer::sendFailure);
        router.errorHandler(
                404,
                call -> sendError(
                        call, 404, "no route for path " + call.request().path()));
    }

    /**
     * Serves {@code endpoint}. Each call runs on its own virtual thread and may block. {@link HttpStatusException}
     * sets the response status; any other exception is logged and gives 500.
     */
    public <Q, R> void addRoute(Endpoint<Q, R> endpoint, Function<Q, R> handler) {
        router.post(endpoint.path())
                .handler(BodyHandler.create(false).setBodyLimit(MAX_BODY_BYTES))
                .handler(call -> {
                    Context eventLoop = call.vertx().getOrCreateContext();
                    Buffer body = Objects.requireNonNullElseGet(call.body().buffer(), Buffer::buffer);
                    Thread.ofVirtual()
                            .name(endpoint.path())
                            .uncaughtExceptionHandler((_, failure) -> eventLoop.runOnContext(_ -> call.fail(failure)))
                            .start(() -> {
                                Buffer response = Buffer.buffer(
                                        Json.encode(handler.apply(decodeRequest(body, endpoint.requestType()))));
                                eventLoop.runOnContext(_ -> call.response()
                                        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                                        .end(response));
                            });
                });
    }

    /** Accepts authenticated raw sockets from {@link JsonClient#openSocket}. {@code handler} runs on the event loop. */
    public void addSocketRoute(String path, Handler<NetSocket> handler) {
        router.connect(path)
                .handler(call -> call.request().toNetSocket().onSuccess(handler).onFailure(call::fail));
    }

    /** Returns the router for streaming routes, which run on the event loop after the token check. */
    public Router getRouter() {
        return router;
    }

    /** Blocks until the server listens, and returns its address with the bound port. */
    public Address start() {
        try {
            return new Address(
                    address.host(),
                    VertxRuntime.awaitResult(server.requestHandler(router).listen())
                            .actualPort());
        } catch (UncheckedIOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e.getCause());
        }
    }

    @Override
    public void close() {
        VertxRuntime.awaitResult(server.close());
    }

    private static void checkToken(RoutingContext call, Credentials credentials) {
        String header = call.request().getHeader(HttpHeaders.AUTHORIZATION);
        if (header != null
                && header.startsWith(BEARER_PREFIX)
                && credentials.matchesToken(header.substring(BEARER_PREFIX.length()))) {
            call.next();
        } else {
            sendError(call, 401, "bearer token is missing or incorrect");
        }
    }

    private static <Q> Q decodeRequest(Buffer body, Class<Q> type) {
        try {
            return Optional.ofNullable(Json.decode(body.getBytes(), type))
                    .orElseThrow(() -> new HttpStatusException(400, "request body is null"));
        } catch (UncheckedIOException e) {
            throw new HttpStatusException(
                    400, "request body is not a valid " + type.getSimpleName() + ": " + e.getMessage());
        }
    }

    private static void sendFailure(RoutingContext call) {
        if (call.failure() instanceof HttpStatusException refusal) {
            sendError(call, refusal.getStatus(), String.valueOf(refusal.getMessage()));
        } else if (call.statusCode() == 413) {
            sendError(call, 413, "request body exceeds " + MAX_BODY_BYTES + " bytes");
        } else if (call.failure() == null) {
            call.next();
        } else if (!(call.failure() instanceof HttpClosedException)) {
            LOG.warn("request to {} failed", call.request().path(), call.failure());
            sendError(call, 500, call.failure().toString());
        }
    }

    private static void sendError(RoutingContext call, int status, String message) {
        if (call.response().headWritten()) {
            // A partial streaming response must not look complete.
            call.request().connection().close();
        } else {
            call.response()
                    .setStatusCode(status)
                    .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; charset=utf-8")
                    .end(message);
        }
    }
}
