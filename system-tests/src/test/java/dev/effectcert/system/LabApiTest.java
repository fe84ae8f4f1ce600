package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.BuildHistory;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.api.RunPage;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.verdict.Outcome;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One lab, started by {@code lab up}, serves all steps, because its start-up takes longer than most of them. */
class LabApiTest {
    private static final String MANIFEST = """
            name: idle
            guarantee: exactly-once
            timings: {recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2s}
            host: {command: [sleep, "1000"], startTimeout: 10m}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldServeTeamsFromSubmissionToPurge() throws Exception {
        try (LabFixture lab = new LabFixture(directory);
                CommandProcess _ = CommandProcess.startCommand(directory, "lab up --directory .");
                LabClient blue = new LabClient(lab.loadClientConfig("blue"), LabFixture.TIMEOUT)) {
            checkInvalidSubmissions(lab.client);
            assertRefusal(
                    422,
                    "contains the team's lab token",
                    () -> uploadManifest(
                            lab.client,
                            MANIFEST + "# " + lab.loadClientConfig("red").token()));
            Build build = uploadManifest(lab.client, MANIFEST);
            checkCompressedRequest(lab);
            checkQueue(lab, build);
            String runId = checkSubmitToPurge(lab);
            checkLongHistory(lab.client, runId);
            checkOtherTeam(blue, build, lab.client.getRun(runId));

            Path config = directory.resolve("lab.yaml");
            Files.writeString(config, Files.readString(config).replace("[red, blue]", "[red]"));
            CommandProcess.runCommand(directory, "lab credentials --config lab.yaml", 0);
            assertRefusal(401, "bearer token", blue::getLab);
            assertThat(lab.client.getLab().caller()).isEqualTo("red");
            for (String name : List.of("witness-0", LabFixture.AGENT, "coordinator-0")) {
                assertThat(lab.requestInternal(name, "/metrics"))
                        .contains(
                                "jvm_memory_used_bytes",
                                "jvm_threads_live_threads",
                                "process_files_open_files",
                                "effectcert_certificate_expiry_timestamp_seconds",
                                "effectcert_healthy");
            }
        }
    }

    private void checkInvalidSubmissions(LabClient client) throws Exception {
        assertRefusal(
                422,
                "archive/engine/engine.yaml: guarantee",
                () -> uploadManifest(client, MANIFEST.replace("exactly-once", "twice")));
        Path oversized = directory.resolve("oversized.zip");
        try (RandomAccessFile file = new RandomAccessFile(oversized.toFile(), "rw")) {
            file.setLength((256 << 20) + 1);
        }
        assertRefusal(413, "above the limit", () -> client.uploadArchive(oversized, "engine.yaml"));
        Build slow = uploadManifest(
                client, MANIFEST.replace("ackTimeout: 1s", "ackTimeout: 1h").replace("Horizon: 2s", "Horizon: 2h"));
        assertRefusal(422, "timings.ackTimeout", () -> client.submitRun(createRequest(slow, "quick", "a")));
        Build build = uploadManifest(client, MANIFEST);
        assertRefusal(
                422,
                "must be one of [certification, quick, pull-request, thorough]",
                () -> client.submitRun(createRequest(build, "lab.yaml", "a")));
        LabFixture.waitUntil(
                "healthy nodes", () -> client.getLab().nodes().stream().allMatch(NodeStatus::healthy));
        assertRefusal(422, "do not fit", () -> client.submitRun(createRequest(build, "certification", "a")));
        RunRequest longRequest =
                new RunRequest(build.buildId(), null, "{extends: quick, windows: {quietFloor: 8h30m}}", null, "a");
        assertRefusal(422, "limits.byTeam.red.runDuration", () -> client.submitRun(longRequest));
        assertRefusal(422, "limits.byTeam.red.runDuration", () -> client.estimateRun(longRequest));
        assertRefusal(422, "timings.ackTimeout", () -> client.estimateRun(createRequest(slow, "quick", "a")));
        assertThat(client.estimateRun(createRequest(build, "thorough", "a")).duration())
                .isGreaterThan(
                        client.estimateRun(createRequest(build, "quick", "a")).duration());
    }

    private static void checkCompressedRequest(LabFixture lab) {
        ClientConfig config = lab.loadClientConfig("red");
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .putHeader("Authorization", "Bearer " + config.token())
                .putHeader("Content-Encoding", "gzip");
        HttpClient http = lab.createHttpClient(1);
        assertThat(config.urls())
                .map(url -> VertxRuntime.awaitResult(http.request(options.setAbsoluteURI(url + "/api/v1/runs"))
                                .compose(request -> request.send("{}")))
                        .statusCode())
                .contains(415);
    }

    private void checkQueue(LabFixture lab, Build build) throws Exception {
        LabClient client = lab.client;
        String runningId =
                client.submitRun(createRequest(build, "quick", "first")).runId();
        assertThat(client.submitRun(createRequest(build, "quick", "first")).runId())
                .isEqualTo(runningId);
        assertRefusal(409, runningId, () -> client.submitRun(createRequest(build, "certification", "first")));
        LabFixture.waitUntil("admission", () -> client.getRun(runningId).state() == RunState.RUNNING);

        RunStatus second = client.submitRun(createRequest(build, "quick", "second"));
        RunStatus third = client.submitRun(createRequest(build, "quick", "third"));
        assertThat(third.queuePosition()).isEqualTo(2);
        assertRefusal(429, "2 queued runs", () -> client.submitRun(createRequest(build, "quick", "fourth")));
        RunPage page = client.listRuns(new RunQuery(null, null, null, third.runId(), 1));
        assertThat(page.runs()).extracting(RunStatus::runId).containsExactly(second.runId());
        assertThat(page.nextBefore()).isEqualTo(second.runId());

        assertThat(client.cancelRun(second.runId()).state()).isEqualTo(RunState.CANCELLED);
        assertThat(client.cancelRun(third.runId()).state()).isEqualTo(RunState.CANCELLED);
        runAs("red", "cancel " + runningId, 0);
        RunStatus cancelled = lab.awaitRun(runningId);
        assertThat(cancelled.runId()).as("a cancelled run has no rerun").isEqualTo(runningId);
        assertThat(cancelled.completion().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
    }

    private String checkSubmitToPurge(LabFixture lab) throws Exception {
        Files.writeString(directory.resolve("profile.yaml"), "extends: quick\r\nname: mine\r\n");
        String runId = runAs(
                        "red", "submit --engine reference:per-executor-id --profile profile.yaml --seed 3 --wait", 1)
                .lines()
                .findFirst()
                .orElseThrow();
        assertThat(runAs("red", "status", 0)).containsPattern(runId + " +red +per-executor-id +mine +3 +fail");
        runAs("admin", "fetch " + runId + " --output fetched", 0);
        runAs("red", "lab purge fetched", 64);

        Path altered = lab.fetchVerifiedResults(runId);
        Files.writeString(altered.resolve("evidence/run.json"), " ", StandardOpenOption.APPEND);
        runAs("admin", "lab purge " + altered, 1);
        Path movedLogs = Files.move(directory.resolve("fetched/logs"), directory.resolve("moved-logs"));
        assertThat(runAs("admin", "lab purge fetched", 1)).containsPattern("logs/\\S+ is missing");
        Files.move(movedLogs, directory.resolve("fetched/logs"));
        Path log;
        try (Stream<Path> logs = Files.find(
                directory.resolve("fetched/logs"), 2, (_, file) -> file.isRegularFile() && file.size() > 0)) {
            log = logs.findFirst().orElseThrow();
        }
        byte[] logContent = Files.readAllBytes(log);
        Files.write(log, new byte[logContent.length]);
        assertThat(runAs("admin", "lab purge fetched", 1)).contains(log.getFileName() + " is missing, or differs");
        Files.write(log, logContent);
        assertThat(countStreamFiles(runId))
                .isEqualTo(3
                        * Bundle.open(directory.resolve("fetched/evidence"))
                                .listTasks()
                                .size());

        runAs("admin", "lab purge fetched", 0);
        runAs("admin", "lab purge fetched", 0);
        LabFixture.waitUntil("deletion of the streams", () -> countStreamFiles(runId) == 0);
        runAs("red", "fetch " + runId + " --output purged", 0);
        assertThat(directory.resolve("purged/verdict.json"))
                .hasSameBinaryContentAs(directory.resolve("fetched/verdict.json"));
        assertThat(directory.resolve("purged/evidence")).doesNotExist();
        assertThat(directory.resolve("fetched/logs")).isNotEmptyDirectory();
        assertThat(directory.resolve("purged/logs")).doesNotExist();
        return runId;
    }

    private static void checkLongHistory(LabClient client, String failedRunId) throws Exception {
        Build build =
                client.uploadBuild(CommandProcess.LAUNCHER.resolveSibling("engines/variants/per-executor-id.yaml"));
        for (int index = 0; index <= RunQuery.DEFAULT_LIMIT; index++) {
            client.cancelRun(client.submitRun(createRequest(build, "quick", "later-" + index))
                    .runId());
        }
        BuildHistory history = client.getHistory(build.buildDigest());
        assertThat(history.outcome()).isEqualTo(Outcome.FAIL);
        assertThat(history.runCount()).isEqualTo(RunQuery.DEFAULT_LIMIT + 2);
        assertThat(history.runs())
                .extracting(RunStatus::runId)
                .hasSize(RunQuery.DEFAULT_LIMIT + 1)
                .endsWith(failedRunId);
    }

    private void checkOtherTeam(LabClient other, Build build, RunStatus run) throws Exception {
        assertThat(other.listRuns(new RunQuery("red", null, null, null, 10)).runs())
                .isEmpty();
        assertRefusal(404, "does not exist", () -> other.getRun(run.runId()));
        assertRefusal(404, "does not exist", () -> other.cancelRun(run.runId()));
        assertRefusal(404, "does not exist", () -> other.fetchResults(run, directory.resolve("other")));
        assertRefusal(404, "no run", () -> other.getHistory(build.buildDigest()));
        assertRefusal(404, "has no build", () -> other.submitRun(createRequest(build, "quick", "first")));
    }

    private int countStreamFiles(String runId) {
        return LabFixture.WITNESSES.stream()
                .mapToInt(witness -> directory
                        .resolve(witness, "evidence/streams")
                        .toFile()
                        .list((_, name) -> name.startsWith(runId) && name.endsWith(".stream"))
                        .length)
                .sum();
    }

    private String runAs(String team, String arguments, int expectedExitCode) throws Exception {
        return CommandProcess.runCommand(
                        directory, arguments + " --lab credentials/clients/" + team + ".yaml", expectedExitCode)
                .readStdout();
    }

    private Build uploadManifest(LabClient client, String manifest) throws Exception {
        Files.writeString(Files.createDirectories(directory.resolve("engine")).resolve("engine.yaml"), manifest);
        Files.createDirectories(directory.resolve("__MACOSX"));
        try (CommandProcess tar =
                new CommandProcess(directory, List.of("tar", "czf", "engine.tgz", "engine", "__MACOSX"))) {
            tar.assertExitCode(0);
        }
        return client.uploadArchive(directory.resolve("engine.tgz"), "engine.yaml");
    }

    private static RunRequest createRequest(Build build, String profile, String idempotencyKey) {
        return new RunRequest(build.buildId(), profile, null, null, idempotencyKey);
    }

    private static void assertRefusal(int expectedStatus, String expectedMessage, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        HttpStatusException.class,
                        refusal -> assertThat(refusal.getStatus()).isEqualTo(expectedStatus));
    }
}
