package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JsonServerTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Endpoint<String, String> ECHO = new Endpoint<>("/echo", String.class, String.class);
    private static final Endpoint<Empty, Empty> ACTION = new Endpoint<>("/action", Empty.class, Empty.class);

    private final Vertx vertx = VertxRuntime.createVertx(2);
    private final Credentials credentials = Credentials.generateRandom();
    private final JsonServer server = new JsonServer(vertx, credentials, Address.ofLoopback(0));
    private final JsonClient client = new JsonClient(vertx, credentials);
    private Address address;

    @BeforeEach
    void startServer() {
        server.addRoute(ECHO, text -> text);
        server.addSocketRoute("/socket", socket -> socket.handler(socket::write).write("greeting "));
        address = server.start();
    }

    @AfterEach
    void closeVertx() {
        VertxRuntime.awaitResult(vertx.close());
    }

    @Test
    void shouldUseNativeTransport() {
        assertThat(vertx.isNativeTransportEnabled()).isTrue();
    }

    @Test
    void shouldMatchResponsesToConcurrentRequests() {
        IntStream.range(0, 2000)
                .parallel()
                .forEach(index -> assertThat(client.callEndpoint(address, ECHO, "é" + index, TIMEOUT))
                        .isEqualTo("é" + index));
    }

    @Test
    void shouldRejectIncorrectToken() {
        JsonClient other = new JsonClient(vertx, Credentials.generateRandom());
        assertStatus(() -> other.callEndpoint(address, ECHO, "text", TIMEOUT), 401, "bearer token");
        assertStatus(
                () -> VertxRuntime.awaitResult(other.openSocket(address, "/socket", TIMEOUT)), 401, "bearer token");
    }

    @Test
    void shouldPropagateStatusAndMessage() {
        server.addRoute(ACTION, _ -> {
            throw new HttpStatusException(409, "epoch 1 is stale");
        });
        assertStatus(() -> client.callEndpoint(address, ACTION, Empty.INSTANCE, TIMEOUT), 409, "epoch 1 is stale");
    }

    @Test
    void shouldReuseConnectionAfterRefusal() {
        Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
        server.getRouter().post(ACTION.path()).handler(call -> {
            connections.add(call.request().connection());
            call.request().end().onSuccess(_ -> call.fail(new HttpStatusException(421, "not the leader")));
        });
        for (int index = 0; index < 20; index++) {
            assertStatus(() -> client.callEndpoint(address, ACTION, Empty.INSTANCE, TIMEOUT), 421, "not the leader");
        }
        assertThat(connections).hasSize(1);
    }

    @Test
    void shouldRejectInvalidRequests() {
        assertStatus(() -> client.callEndpoint(address, ACTION, Empty.INSTANCE, TIMEOUT), 404, "/action");
        assertStatus(
                () -> client.callEndpoint(
                        address, new Endpoint<>("/echo", Empty.class, Empty.class), Empty.INSTANCE, TIMEOUT),
                400,
                "not a valid String");
        assertStatus(
                () -> client.callEndpoint(address, ECHO, "x".repeat(JsonServer.MAX_BODY_BYTES), TIMEOUT),
                413,
                "exceeds");
    }

    @Test
    void shouldTimeOutBlockedHandlerAndServeOtherCalls() {
        CompletableFuture<Empty> release = new CompletableFuture<>();
        server.addRoute(ACTION, _ -> release.join());
        assertThatThrownBy(() -> client.callEndpoint(address, ACTION, Empty.INSTANCE, Duration.ofMillis(200)))
                .isInstanceOf(NoResponseException.class);
        assertThat(client.callEndpoint(address, ECHO, "text", TIMEOUT)).isEqualTo("text");
        release.complete(Empty.INSTANCE);
        assertThat(client.callEndpoint(address, ACTION, Empty.INSTANCE, TIMEOUT))
                .isEqualTo(Empty.INSTANCE);
    }

    @Test
    void shouldOpenMoreSocketsThanPoolSizeWithoutLosingData() {
        List<List<String>> received = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            List<String> chunks = new CopyOnWriteArrayList<>();
            received.add(chunks);
            NetSocket socket = VertxRuntime.awaitResult(client.openSocket(address, "/socket", TIMEOUT));
            socket.handler(chunk -> chunks.add(chunk.toString())).resume().write("echo");
        }
        Awaitility.await()
                .untilAsserted(() -> assertThat(received)
                        .map(chunks -> String.join("", chunks))
                        .containsOnly("greeting echo"));
    }

    private static void assertStatus(ThrowingCallable call, int status, String message) {
        assertThatThrownBy(call)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        HttpStatusException.class,
                        e -> assertThat(e.getStatus()).isEqualTo(status));
    }
}
