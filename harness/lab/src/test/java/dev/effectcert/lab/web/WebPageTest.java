package dev.effectcert.lab.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.Vertx;
import io.vertx.ext.web.Router;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebPageTest {
    private static final List<URI> API_URLS =
            List.of(URI.create("https://C0.example:443"), URI.create("https://c1.example:7400"));

    @ParameterizedTest
    @CsvSource({
        "https://c0.example, https://c0.example",
        "https://c1.example:7400, https://c1.example:7400",
        "https://c1.example:7401,",
        "http://localhost:8000,"
    })
    void shouldServeEveryOriginButShareResponsesOnlyWithCoordinators(String origin, @Nullable String expectedOrigin)
            throws Exception {
        Vertx vertx = VertxRuntime.createVertx(1);
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            Router router = Router.router(vertx);
            WebPage.addRoutes(router, API_URLS);
            router.post("/api/v1/runs").handler(routing -> routing.end("queued"));
            int port = VertxRuntime.awaitResult(
                            vertx.createHttpServer().requestHandler(router).listen(0, "127.0.0.1"))
                    .actualPort();

            HttpResponse<String> response = client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v1/runs"))
                            .header("Origin", origin)
                            .POST(HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            assertThat(response.body()).isEqualTo("queued");
            assertThat(response.headers()
                            .firstValue("Access-Control-Allow-Origin")
                            .orElse(null))
                    .isEqualTo(expectedOrigin);
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }
}
