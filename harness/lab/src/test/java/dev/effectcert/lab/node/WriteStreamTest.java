package dev.effectcert.lab.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WriteStreamTest {
    @Test
    void shouldFailIfTheLastWriteFails() throws Exception {
        Vertx vertx = VertxRuntime.createVertx(1);
        Promise<Void> copy = Promise.promise();
        HttpServer server = VertxRuntime.awaitResult(vertx.createHttpServer()
                .requestHandler(request -> HttpCall.writeStream(vertx, request, Path.of("/dev/full"))
                        .onComplete(copy))
                .listen(0, "127.0.0.1"));
        try (Socket client = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.actualPort())) {
            client.getOutputStream()
                    .write("PUT / HTTP/1.1\r\nHost: lab\r\nContent-Length: 4\r\n\r\nbody"
                            .getBytes(StandardCharsets.US_ASCII));

            assertThatThrownBy(() -> VertxRuntime.awaitResult(copy.future()))
                    .hasMessageFindingMatch("0 of 4 bytes|No space left");
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }
}
