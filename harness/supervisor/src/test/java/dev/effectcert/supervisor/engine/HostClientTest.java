package dev.effectcert.supervisor.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.WorkflowStatus;
import dev.effectcert.supervisor.engine.HostClient.Health;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostClientTest {
    private final Vertx vertx = VertxRuntime.createVertx(1);
    private volatile Consumer<HttpServerResponse> responder;
    private int port;
    private HostClient client;

    @BeforeEach
    void startServer() {
        port = VertxRuntime.awaitResult(vertx.createHttpServer()
                        .requestHandler(request -> responder.accept(request.response()))
                        .listen(0, "127.0.0.1"))
                .actualPort();
        client = new HostClient(vertx, port, Duration.ofSeconds(20));
    }

    @AfterEach
    void stopServer() {
        client.close();
        VertxRuntime.awaitResult(vertx.close());
    }

    @Test
    void shouldIgnoreUnknownFieldsAndAcceptMissingAbandonedSteps() throws Exception {
        responder = response -> response.end("{\"completed\":true,\"state\":\"done\"}");
        assertThat(client.getStatus("w", 4)).isEqualTo(new WorkflowStatus(true, List.of()));
        responder = response -> response.end("{\"completed\":true,\"abandonedSteps\":[0,3]}");
        assertThat(client.getStatus("w", 4)).isEqualTo(new WorkflowStatus(true, List.of(0, 3)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "<html>",
                "{}",
                "{\"completed\":\"true\"}",
                "{\"completed\":true,\"abandonedSteps\":1}",
                "{\"completed\":true,\"abandonedSteps\":[4]}",
                "{\"completed\":true,\"abandonedSteps\":[-1]}",
                "{\"completed\":true,\"abandonedSteps\":[null]}"
            })
    void shouldRejectMalformedStatusAndQuoteIt(String body) {
        responder = response -> response.end(body);
        assertThatThrownBy(() -> client.getStatus("w", 4))
                .isInstanceOf(HostCallException.class)
                .hasMessageContaining("'" + body + "'");
    }

    @Test
    void shouldRedactABodyBeforeItIsCut() {
        responder = response -> response.setStatusCode(500).end("x".repeat(195) + "hunter2");
        try (HostClient redactingClient =
                new HostClient(vertx, port, Duration.ofSeconds(20), text -> text.replace("hunter2", "?"))) {
            assertThatThrownBy(() -> redactingClient.getStatus("w", 4)).hasMessageEndingWith("x?'");
        }
    }

    @Test
    void shouldRejectErrorStatus() {
        responder = response -> response.setStatusCode(503).end("{\"completed\":true}");
        assertThatThrownBy(() -> client.getStatus("w", 4)).hasMessageContaining("status 503");
        assertThat(client.checkHealth()).isEqualTo(Health.ERROR_STATUS);
    }

    @Test
    void shouldTellAClosedPortFromASilentHost() throws IOException {
        responder = _ -> {};
        try (Socket unlistened = new Socket();
                HostClient silentClient = new HostClient(vertx, port, Duration.ofMillis(200))) {
            unlistened.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            try (HostClient refusedClient = new HostClient(vertx, unlistened.getLocalPort(), Duration.ofSeconds(20))) {
                assertThat(refusedClient.checkHealth()).isEqualTo(Health.NOT_LISTENING);
            }
            assertThat(silentClient.checkHealth()).isEqualTo(Health.NO_RESPONSE);
        }
    }

    @Test
    void shouldRejectOversizedResponseAndStayUsable() {
        responder = response -> response.end(" ".repeat(4 * HostClient.MAX_RESPONSE_BYTES));
        assertThatThrownBy(() -> client.getStatus("w", 4)).hasMessageContaining("exceeds");
        responder = HttpServerResponse::end;
        assertThat(client.checkHealth()).isEqualTo(Health.HEALTHY);
    }

    @Test
    void shouldTimeOutOnUnfinishedBody() {
        responder = response -> response.setChunked(true).write("{");
        try (HostClient shortClient = new HostClient(vertx, port, Duration.ofMillis(200))) {
            assertThatThrownBy(() -> shortClient.getStatus("w", 4))
                    .isInstanceOf(HostCallException.class)
                    .hasMessageContaining("200 ms");
        }
    }
}
