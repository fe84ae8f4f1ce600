package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class JsonClientTest {
    // Without an SLF4J provider, Vert.x uses the JDK's logging.
    private static final Logger CONNECTION_LOG = Logger.getLogger("io.vertx.core.net.impl.ConnectionBase");

    /** Vert.x closes the connection of a failed call only after a flush, and a later close of the client waits for that. */
    @Test
    @Timeout(60)
    void shouldCloseAfterACallTimedOutWithDataThatThePeerNeverReads() throws IOException {
        Vertx vertx = VertxRuntime.createVertx(1);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            JsonClient client = new JsonClient(vertx, Credentials.generateRandom());
            Future<Void> call = client.sendRequest(
                    Address.ofLoopback(listener.getLocalPort()),
                    HttpMethod.PUT,
                    "/",
                    Duration.ofMinutes(5),
                    request -> {
                        var _ = request.end(Buffer.buffer(new byte[32 << 20]));
                        return Future.failedFuture(new TimeoutException());
                    });
            assertThatThrownBy(() -> VertxRuntime.awaitResult(call)).isInstanceOf(NoResponseException.class);

            assertThatCode(client::close).doesNotThrowAnyException();
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }

    @Test
    void shouldCloseResetSocketWithoutLoggingAnError() throws IOException {
        List<String> messages = new CopyOnWriteArrayList<>();
        CONNECTION_LOG.setFilter(record -> messages.add(record.getMessage()));
        Vertx vertx = VertxRuntime.createVertx(1);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                JsonClient client = new JsonClient(vertx, Credentials.generateRandom())) {
            Future<NetSocket> socket =
                    client.openSocket(Address.ofLoopback(listener.getLocalPort()), "/socket", Duration.ofMinutes(5));
            Promise<Void> closure = Promise.promise();
            try (Socket peer = listener.accept()) {
                assertThat(peer.getInputStream().readNBytes(7)).asString().isEqualTo("CONNECT");
                peer.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                VertxRuntime.awaitResult(socket)
                        .closeHandler(closure::tryComplete)
                        .resume();
                peer.setSoLinger(true, 0);
            }
            VertxRuntime.awaitResult(closure.future());

            assertThat(messages).isEmpty();
        } finally {
            CONNECTION_LOG.setFilter(null);
            VertxRuntime.awaitResult(vertx.close());
        }
    }
}
