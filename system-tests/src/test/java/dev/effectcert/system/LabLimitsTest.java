package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.StorageUsage;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.VertxRuntime;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The lab has no agent, so its runs stay queued. */
class LabLimitsTest {
    private static final String MANIFEST = """
            guarantee: exactly-once
            timings: {recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2s}
            host: {command: [sleep, "1000"]}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRefuseUploadsAboveTheStorageLimitUntilUnusedBuildsExpire() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "storageMibPerTeam: 32, buildRetention: 10s");
                LabClient blue = new LabClient(lab.loadClientConfig("blue"), LabFixture.TIMEOUT)) {
            for (String name : LabFixture.WITNESSES) {
                lab.startNode(name);
            }
            lab.startNode(LabFixture.COORDINATORS.getFirst());
            checkStalledUploads(lab);
            Build needed = uploadBuild(lab.client, "needed");
            submitRun(lab.client, needed, "needed");
            Build unused = uploadBuild(lab.client, "unused");
            String runId = submitRun(lab.client, unused, "unused");

            assertThatThrownBy(() -> uploadBuild(lab.client, "third"))
                    .hasMessageContaining("limits.storageMibPerTeam is 32")
                    .isInstanceOfSatisfying(
                            HttpStatusException.class,
                            refusal -> assertThat(refusal.getStatus()).isEqualTo(507));
            submitRun(blue, uploadBuild(blue, "unused"), "other team");
            assertThat(blue.getLab().storage()).containsExactly(new StorageUsage("blue", 16 << 20, 0, 32 << 20));

            lab.client.cancelRun(runId);
            LabFixture.waitUntil("deletion of the unused build", () -> countCopies(unused) == 0);
            assertThat(countCopies(needed)).isGreaterThanOrEqualTo(2);
            assertThatThrownBy(() -> submitRun(lab.client, unused, "expired")).hasMessageContaining("upload it again");
            Build repeated = uploadBuild(lab.client, "unused");
            assertThat(countCopies(repeated)).isGreaterThanOrEqualTo(2);
            assertThat(submitRun(lab.client, repeated, "unused"))
                    .as("the same request")
                    .isEqualTo(runId);
        }
    }

    /** The later uploads show that the abandoned ones hold no permit. */
    private static void checkStalledUploads(LabFixture lab) throws Exception {
        lab.client.getLab();
        ClientConfig config = lab.loadClientConfig("red");
        RequestOptions upload = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setAbsoluteURI(config.urls().getFirst() + "/api/v1/builds")
                .putHeader("Authorization", "Bearer " + config.token())
                .putHeader("Content-Length", "200000000");
        try (LabClient withoutRetries = new LabClient(config, Duration.ZERO)) {
            HttpClient http = lab.createHttpClient(17);
            CompletableFuture<Integer> firstStatus = new CompletableFuture<>();
            for (int index = 0; index < 17; index++) {
                HttpClientRequest request = VertxRuntime.awaitResult(http.request(upload));
                request.exceptionHandler(_ -> {});
                request.response().onSuccess(response -> firstStatus.complete(response.statusCode()));
                VertxRuntime.awaitResult(request.write("PK"));
            }
            assertThat(firstStatus).succeedsWithin(LabFixture.TIMEOUT).isEqualTo(503);
            assertThat(withoutRetries.getLab().caller()).isEqualTo("red");
            VertxRuntime.awaitResult(http.close());
        }
    }

    private Build uploadBuild(LabClient client, String name) throws Exception {
        return client.uploadBuild(Files.writeString(
                Files.createDirectories(directory.resolve(name)).resolve("engine.yaml"), MANIFEST + "name: " + name));
    }

    private static String submitRun(LabClient client, Build build, String idempotencyKey) throws Exception {
        return client.submitRun(new RunRequest(build.buildId(), "quick", null, 1L, idempotencyKey))
                .runId();
    }

    private long countCopies(Build build) {
        return LabFixture.WITNESSES.stream()
                .filter(witness -> Files.exists(directory.resolve(witness, "archives", build.archiveDigest())))
                .count();
    }
}
