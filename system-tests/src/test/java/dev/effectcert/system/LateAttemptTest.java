package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.coordinator.Placement;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Routes;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LateAttemptTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRefuseADuplicateAfterPublicationAndKeepTheVerdictBytes() throws Exception {
        Path first = directory.resolve("first");
        Path second = Files.createDirectory(directory.resolve("second"));
        // This output file cannot be written, so the execution ends after publication with the gateways still open.
        Files.createDirectories(first.resolve("junit.xml/occupied"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            assertThatThrownBy(lab.takeOverRun(run, first, _ -> {})::executeRun).hasMessageContaining("junit.xml");
            byte[] published = lab.readPublishedVerdict(run);
            assertThat(Verdict.decodeJson(published).outcome()).isEqualTo(Outcome.PASS);

            String token =
                    new StepTokens(Placement.decodeJson(run.coordinatorData()).tokenKey()).mintToken(0);
            assertThat(postEffect(readHostEnvironment(lab), new Effect(token, "late", "late", "late", "late")))
                    .isEqualTo(410);
            lab.takeOverRun(run, second, _ -> {}).executeRun();
            assertThat(second.resolve("verdict.json")).hasBinaryContent(published);
        }

        // The second execution exported its evidence from the witness after the attempt.
        CommandProcess.runCommand(directory, "verify second --allow-unauthenticated", 0);
    }

    private static Map<String, String> readHostEnvironment(DaemonLab lab) throws IOException {
        ProcessHandle host = lab.streamDescendants()
                .filter(process -> process.info().command().orElse("").endsWith("/java"))
                .filter(process -> process.info().commandLine().orElse("").contains("@host.args"))
                .findFirst()
                .orElseThrow();
        return Stream.of(Files.readString(Path.of("/proc/" + host.pid() + "/environ"))
                        .split("\0"))
                .map(variable -> variable.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    }

    private static int postEffect(Map<String, String> environment, Effect effect) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(environment.get(EnvironmentVariables.GATEWAY_URL) + Routes.EFFECTS))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + environment.get(EnvironmentVariables.GATEWAY_TOKEN))
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(effect)))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }
}
