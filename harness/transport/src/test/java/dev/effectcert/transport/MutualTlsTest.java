package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.OpenSslSession;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
    private static final Endpoint<String, String> ECHO = new Endpoint<>("/echo", String.class, String.class);

    private final Vertx vertx = VertxRuntime.createVertx(2);
    private final String token = Credentials.generateRandom().token();

    @TempDir
    private Path directory;

    @AfterEach
    void closeVertx() {
        VertxRuntime.awaitResult(vertx.close());
    }

    @Test
    void shouldAcceptOnlyMutuallyTrustedPeers() throws IOException {
        TlsFiles trusted = createCertificate("trusted", "IP:127.0.0.1");
        TlsFiles other = createCertificate("other", "IP:127.0.0.1");
        assertThat(callServer(trusted, trusted)).isEqualTo("text");
        TlsFiles untrustedClient = new TlsFiles(other.certificate(), other.privateKey(), trusted.certificate());
        TlsFiles distrustingClient = new TlsFiles(trusted.certificate(), trusted.privateKey(), other.certificate());
        for (TlsFiles clientTls : Arrays.asList(untrustedClient, distrustingClient, null)) {
            assertThatThrownBy(() -> callServer(trusted, clientTls)).isInstanceOf(NoResponseException.class);
        }
    }

    @Test
    void shouldRejectCertificateOfAnotherHost() throws IOException {
        TlsFiles tls = createCertificate("other", "DNS:other.test");
        assertThatThrownBy(() -> callServer(tls, tls)).hasStackTraceContaining("No subject alternative names matching");
    }

    @Test
    void shouldOpenSocketsWithNativeTlsOnBothSides() throws IOException {
        Credentials credentials = new Credentials(token, createCertificate("trusted", "IP:127.0.0.1"));
        try (JsonServer server = new JsonServer(vertx, credentials, Address.ofLoopback(0));
                JsonClient client = new JsonClient(vertx, credentials)) {
            Promise<NetSocket> accepted = Promise.promise();
            server.addSocketRoute("/socket", accepted::complete);
            Future<NetSocket> opened = client.openSocket(server.start(), "/socket", Duration.ofSeconds(20));

            assertThat(List.of(opened, accepted.future()))
                    .extracting(socket -> VertxRuntime.awaitResult(socket).sslSession())
                    .hasOnlyElementsOfType(OpenSslSession.class);
        }
    }

    private String callServer(TlsFiles serverTls, TlsFiles clientTls) {
        try (JsonServer server = new JsonServer(vertx, new Credentials(token, serverTls), Address.ofLoopback(0));
                JsonClient client = new JsonClient(vertx, new Credentials(token, clientTls))) {
            server.addRoute(ECHO, text -> text);
            return client.callEndpoint(server.start(), ECHO, "text", Duration.ofSeconds(20));
        }
    }

    private TlsFiles createCertificate(String name, String subjectAlternativeName) throws IOException {
        Path certificate = directory.resolve(name + ".crt");
        Path key = directory.resolve(name + ".key");
        Process process = new ProcessBuilder(
                        "openssl",
                        "req",
                        "-x509",
                        "-newkey",
                        "rsa:2048",
                        "-nodes",
                        "-subj",
                        "/CN=" + name,
                        "-addext",
                        "subjectAltName=" + subjectAlternativeName,
                        "-keyout",
                        key.toString(),
                        "-out",
                        certificate.toString())
                .start();
        assertThat(process.onExit().join().exitValue()).isZero();
        return new TlsFiles(certificate, key, certificate);
    }
}
