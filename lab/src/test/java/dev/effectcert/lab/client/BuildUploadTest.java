package dev.effectcert.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server answers 403 to every request, so an {@link HttpStatusException} means that the client accepted the build. */
class BuildUploadTest {
    private final Vertx vertx = VertxRuntime.createVertx(1);
    private final AtomicInteger requestCount = new AtomicInteger();
    private ClientConfig config;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws IOException {
        int port = VertxRuntime.awaitResult(vertx.createHttpServer()
                        .requestHandler(request -> {
                            requestCount.incrementAndGet();
                            request.response().setStatusCode(403).end("{\"error\": \"forbidden\"}");
                        })
                        .listen(0, "127.0.0.1"))
                .actualPort();
        config = new ClientConfig(
                List.of(URI.create("http://127.0.0.1:" + port)),
                Credentials.generateRandom().token(),
                null);
        writeFile("build/bin/host", "code");
        writeFile("outside/secret", "password");
    }

    @AfterEach
    void stopServer() {
        VertxRuntime.awaitResult(vertx.close());
    }

    @ParameterizedTest
    @ValueSource(strings = {".env", ".env.production", "bin/.env"})
    void shouldRefuseEnvironmentFileUnlessListed(String name) throws IOException {
        writeFile("build/" + name, "PASSWORD=secret");

        assertRefused("", name);
        assertAccepted("files: [bin/host]");
        assertAccepted("files: [., ./" + name + "]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"../outside", "../outside/secret"})
    void shouldRefuseLinkThatLeavesTheBuildUnlessListed(String target) throws IOException {
        Files.createSymbolicLink(directory.resolve("build/link"), Path.of(target));

        assertRefused("", "link");
        assertAccepted("files: [bin, link]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "files: [bin]", "files: [bin/red.yaml]"})
    void shouldRefuseClientFileEvenIfListed(String filesEntry) throws IOException {
        Files.write(directory.resolve("build/bin/red.yaml"), Json.encode(config));

        assertRefused(filesEntry, "bin/red.yaml");
    }

    @Test
    void shouldAcceptInternalLinksAndEnvironmentTemplateInLinkedBuildDirectory() throws IOException {
        writeFile("build/.env.example", "PASSWORD=");
        Files.createSymbolicLink(directory.resolve("build/host"), Path.of("bin/host"));
        Files.createSymbolicLink(directory.resolve("build/sbin"), Path.of("bin"));
        Files.move(directory.resolve("build"), directory.resolve("release"));
        Files.createSymbolicLink(directory.resolve("build"), Path.of("release"));

        assertAccepted("");
    }

    private void assertRefused(String filesEntry, String expectedName) {
        assertThatThrownBy(() -> uploadBuild(filesEntry))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("\"" + expectedName + "\"", "\"files\"")
                .hasMessageNotContaining(config.token());
        assertThat(requestCount).hasValue(0);
    }

    private void assertAccepted(String filesEntry) {
        assertThatThrownBy(() -> uploadBuild(filesEntry)).isInstanceOf(HttpStatusException.class);
    }

    private void uploadBuild(String filesEntry) throws IOException, InterruptedException {
        Path manifestFile = writeFile("build/engine.yaml", """
                name: e
                guarantee: exactly-once
                host: {command: [bin/host]}
                timings: {recoveryDeadline: 9s, ackTimeout: 1s, redeliveryHorizon: 2s}
                """ + filesEntry);
        try (LabClient client = new LabClient(config, Duration.ofSeconds(10))) {
            client.uploadBuild(manifestFile);
        }
    }

    private Path writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.resolveSibling(""));
        return Files.writeString(file, content);
    }
}
