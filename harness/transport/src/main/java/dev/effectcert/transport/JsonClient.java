package dev.effectcert.transport;

import dev.effectcert.protocol.Json;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * A thread-safe client for any number of {@link JsonServer}s. It never retries. A call fails with
 * {@link HttpStatusException} on an error response, and with {@link NoResponseException} when the outcome is unknown.
 */
public final class JsonClient implements AutoCloseable {
    private static final int MAX_CONNECTIONS_PER_SERVER = 64;
    private static final int MAX_QUEUED_CALLS_PER_SERVER = 4096;
    private static final int CLOSE_TIMEOUT_SECONDS = 5;

    private final Context eventLoop;
    private final Credentials credentials;
    private final CallRelays relays;
    private final HttpClientAgent client;
    private final Map<Address, SocketAddress> serversByAddress = new ConcurrentHashMap<>();

    private record Response(int status, Buffer body) {
        <R> R decodeBody(Class<R> type) {
            if (status / 100 != 2) {
                throw new HttpStatusException(status, body.toString());
            }
            return Json.decode(body.getBytes(), type);
        }
    }

    public JsonClient(Vertx vertx, Credentials credentials) {
        this(vertx, credentials, new CallRelays());
    }

    public JsonClient(Vertx vertx, Credentials credentials, CallRelays relays) {
        this.relays = relays;
        this.credentials = credentials;
        eventLoop = vertx.getOrCreateContext();
        client = vertx.httpClientBuilder()
                .with(SocketOptions.configureTls(vertx, new HttpClientOptions(), credentials))
                .with(new PoolOptions()
                        .setHttp1MaxSize(MAX_CONNECTIONS_PER_SERVER)
                        .setMaxWaitQueueSize(MAX_QUEUED_CALLS_PER_SERVER))
                .withConnectHandler(JsonClient::suppressErrorLog)
                .build();
    }

    /** Blocks for at most {@code timeout}, connecting included. Never call it on an event loop. */
    public <Q, R> R callEndpoint(Address address, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
        return VertxRuntime.awaitResult(callEndpointAsync(address, endpoint, request, timeout));
    }

    public <Q, R> Future<R> callEndpointAsync(Address address, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
        Buffer body = Buffer.buffer(Json.encode(request));
        return sendRequest(
                        address,
                        HttpMethod.POST,
                        endpoint.path(),
                        timeout,
                        call -> call.putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                                .send(body)
                                .compose(head -> head.body().map(content -> new Response(head.statusCode(), content))))
                // A refusal must not fail the exchange: its connection is back in the pool, perhaps with another call.
                .map(response -> response.decodeBody(endpoint.responseType()));
    }

    /** Connects to a {@link JsonServer#addSocketRoute}. The socket is paused: set its handlers, then resume it. */
    public Future<NetSocket> openSocket(Address address, String path, Duration timeout) {
        return sendRequest(
                address,
                HttpMethod.CONNECT,
                path,
                timeout,
                call -> call.connect()
                        .compose(JsonClient::checkStatus)
                        .map(response -> response.netSocket().pause()));
    }

    /**
     * Calls a streaming route. {@code exchange} receives an authenticated request on the event loop, sends it and
     * consumes the response. The connection is closed if the exchange fails or exceeds {@code timeout}.
     */
    public <T> Future<T> sendRequest(
            Address address,
            HttpMethod method,
            String uri,
            Duration timeout,
            Function<HttpClientRequest, Future<T>> exchange) {
        return relays.findRelay(address)
                .map(relay -> sendDirectRequest(
                        relay,
                        method,
                        CallRelays.PATH,
                        timeout,
                        request -> exchange.apply(CallRelays.addHeaders(request, address, uri, timeout))))
                .orElseGet(() -> sendDirectRequest(address, method, uri, timeout, exchange));
    }

    private <T> Future<T> sendDirectRequest(
            Address address,
            HttpMethod method,
            String uri,
            Duration timeout,
            Function<HttpClientRequest, Future<T>> exchange) {
        credentials.checkAddress(address);
        long timeoutMs = Math.max(1, timeout.toMillis());
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setHost(address.host())
                .setPort(address.port())
                .setURI(uri)
                .setConnectTimeout(timeoutMs)
                .putHeader(HttpHeaders.AUTHORIZATION, JsonServer.BEARER_PREFIX + credentials.token());
        Promise<T> result = Promise.promise();
        // On the event loop, no response data can arrive between two steps of the exchange.
        eventLoop.runOnContext(_ -> {
            long timerId = eventLoop
                    .owner()
                    .setTimer(
                            timeoutMs,
                            _ -> result.tryFail(new TimeoutException("timeout of " + timeoutMs + " ms exceeded")));
            result.future().onComplete(_ -> eventLoop.owner().cancelTimer(timerId));
            result.future().onFailure(_ -> lookUpServer(address));
            resolveServer(address)
                    .map(options::setServer)
                    .compose(this::createRequest)
                    .compose(request -> {
                        request.exceptionHandler(_ -> {});
                        result.future().onFailure(_ -> request.connection().close());
                        return result.future().failed() ? result.future() : exchange.apply(request);
                    })
                    .onComplete(result::tryComplete, result::tryFail);
        });
        return result.future()
                .recover(failure -> Future.failedFuture(
                        failure instanceof HttpStatusException
                                ? failure
                                : new NoResponseException(address, uri, failure)));
    }

    /** Passes a 2xx response through, and fails with {@link HttpStatusException} on any other. */
    public static Future<HttpClientResponse> checkStatus(HttpClientResponse response) {
        if (response.statusCode() / 100 == 2) {
            return Future.succeededFuture(response);
        }
        return response.body()
                .compose(body -> Future.failedFuture(new HttpStatusException(response.statusCode(), body.toString())));
    }

    @Override
    public void close() {
        // A deposed coordinator closes its clients before it becomes a standby, so this wait must end.
        VertxRuntime.awaitResult(
                client.close().timeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).otherwiseEmpty());
    }

    private Future<SocketAddress> resolveServer(Address address) {
        SocketAddress cached = serversByAddress.get(address);
        return cached != null ? Future.succeededFuture(cached) : lookUpServer(address);
    }

    /**
     * Follows each failed call, since Vert.x would keep a name's IP address for as long as it is called. The previous address stays in use
     * until a lookup succeeds.
     */
    private Future<SocketAddress> lookUpServer(Address address) {
        return ((VertxInternal) eventLoop.owner())
                .nameResolver()
                .resolve(address.host())
                .map(ip -> SocketAddress.inetSocketAddress(address.port(), ip.getHostAddress()))
                .onSuccess(server -> serversByAddress.put(address, server));
    }

    private Future<HttpClientRequest> createRequest(RequestOptions options) {
        // A raw socket would occupy a pool slot until it closes. The connect handler sees only pooled connections.
        return options.getMethod().equals(HttpMethod.CONNECT)
                ? client.connect(options).compose(connection -> {
                    suppressErrorLog(connection);
                    return connection.request(options);
                })
                : client.request(options);
    }

    /** Failures reach the caller through its future or socket; without a handler, Vert.x would also log them. */
    private static void suppressErrorLog(HttpConnection connection) {
        connection.exceptionHandler(_ -> {});
    }
}
