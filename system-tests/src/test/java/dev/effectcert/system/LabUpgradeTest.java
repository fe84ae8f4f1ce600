package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts today's daemons on the disks that {@code scripts/record-lab-fixture} recorded with earlier releases. */
@Timeout(900)
@ResourceLock("ports of the lab fixtures")
@Tag("long")
class LabUpgradeTest {
    private static final List<Integer> FIXTURE_PORTS = List.of(17400, 17410, 17411, 17412, 17413, 17414);

    private final List<PortReservation> ports = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void releasePorts() {
        ports.forEach(PortReservation::close);
    }

    @Test
    void shouldServeFinishedRunAndCompleteRunningAndQueuedOnes() throws Exception {
        Path lab = extractFixture("0.1.0");
        try (CommandProcess _ = CommandProcess.startCommand(directory, "lab up --directory lab");
                LabClient client = new LabClient(
                        ClientConfig.loadFile(lab.resolve("credentials/clients/admin.yaml")), LabFixture.TIMEOUT)) {
            List<RunStatus> runs = client.listRuns(new RunQuery(null, null, null, null, 10))
                    .runs()
                    .reversed();

            Path finished = fetchRun(client, runs.get(0));
            assertThat(finished.resolve("verdict.json")).hasSameBinaryContentAs(lab.resolve("verdict.json"));
            assertThat(runCommand(directory, "verify " + finished + " --public-key lab/public-key.pem", 0)
                            .readStdout())
                    .contains("rules version 1");
            runCommand(directory, "explain " + finished + " 24", 0);

            assertThat(client.awaitRun(runs.get(1).runId(), _ -> {}).attempt()).isEqualTo(2);
            Path interrupted = fetchRun(client, client.getRun(runs.get(1).runId()));

            assertUnjudged(interrupted, 3);

            for (RunStatus run : runs.subList(1, 3)) {
                RunStatus last = client.awaitRun(run.runId(), _ -> {});
                Verdict verdict = readVerdict(fetchRun(client, last));
                assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
                assertThat(verdict.rulesVersion()).isEqualTo(Verdict.RULES_VERSION);
                assertThat(Duration.ofMillis(verdict.timings().totalMs()))
                        .as("the time without the wait in the queue")
                        .isLessThanOrEqualTo(Duration.between(
                                last.startedAt(), last.completion().finishedAt()));
            }
            runCommand(directory, "lab purge " + finished + " --lab lab/credentials/clients/admin.yaml", 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.2.0, 2", "0.3.0, 3", "0.4.0, 4", "0.5.0, 5"})
    void shouldKeepPublishedVerdictsAndRerunTheInterruptedRunWithoutJudgingIt(String version, int rulesVersion)
            throws Exception {
        Path lab = extractFixture(version);
        // The interrupted run is then in its last attempt.
        Path configFile = lab.resolve("lab.yaml");
        assertThat(configFile).content().contains("reruns: 1");
        Files.writeString(configFile, Files.readString(configFile).replace("reruns: 1", "reruns: 0"));

        try (CommandProcess _ = CommandProcess.startCommand(directory, "lab up --directory lab");
                LabClient client = new LabClient(
                        ClientConfig.loadFile(lab.resolve("credentials/clients/admin.yaml")), LabFixture.TIMEOUT)) {
            List<RunStatus> runs = client.listRuns(new RunQuery(null, null, null, null, 10))
                    .runs()
                    .reversed();
            List<RunStatus> statuses = new ArrayList<>(List.of(runs.get(1)));
            LabFixture.waitUntil("the end of the published run", () -> {
                statuses.add(client.getRun(runs.get(1).runId()));
                return statuses.getLast().state().isFinal();
            });
            RunStatus published = statuses.removeLast();
            assertThat(statuses)
                    .filteredOn(status -> status.completion() == null)
                    .allSatisfy(status -> {
                        assertThat(status.state()).isEqualTo(RunState.PUBLISHED);
                        assertThat(status.progress().outcome()).isEqualTo(Outcome.PASS);
                    });

            Path output = fetchRun(client, published);
            assertThat(output.resolve("logs")).isDirectoryRecursivelyContaining("glob:**/host-7.log");
            assertThat(output.resolve("logs/missing-logs.txt")).doesNotExist();
            RunVerifier.Result result = RunVerifier.verifyDirectory(output, null);
            assertThat(result.verdict())
                    .returns(Outcome.PASS, Verdict::outcome)
                    .returns(rulesVersion, Verdict::rulesVersion);
            assertThat(published.completion().rerunId()).isNull();
            assertThat(published.completion().warnings()).isEmpty();

            Path finished = fetchRun(client, runs.get(0));
            assertThat(finished.resolve("verdict.json")).hasSameBinaryContentAs(lab.resolve("verdict.json"));
            runCommand(directory, "verify " + finished + " --public-key lab/public-key.pem", 0);

            String interruptedId = runs.get(2).runId();
            LabFixture.waitUntil(
                    "the end of the interrupted run",
                    () -> client.getRun(interruptedId).state().isFinal());
            RunStatus interrupted = client.getRun(interruptedId);
            // From version 5 on the unclosed streams are those of a lost task, which is part of an intact run.
            assertUnjudged(fetchRun(client, interrupted), rulesVersion < 5 ? 3 : 0);
            assertThat(interrupted.completion().rerunId()).isNotNull();
        }
    }

    private void assertUnjudged(Path output, int explainExitCode) throws Exception {
        assertThat(readVerdict(output).outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(readVerdict(output).summary()).contains("the lab was upgraded");
        assertThat(readVerdict(output).requirements()).allMatch(row -> row.reason() == Reason.NOT_JUDGED);
        assertThat(runCommand(directory, "explain " + output + " 0", explainExitCode)
                        .readStdout())
                .contains("delivered effect 1");
    }

    private Path extractFixture(String version) throws Exception {
        for (int port : FIXTURE_PORTS) {
            LabFixture.waitUntil("release of port " + port, () -> {
                PortReservation reservation = PortReservation.tryReserve(port);
                return reservation != null && ports.add(reservation);
            });
        }
        Path lab = directory.resolve("lab");
        // An agent's directories have links, which the lab's own extractor refuses.
        Process tar = new ProcessBuilder(
                        "tar",
                        "--no-same-owner",
                        "-xzf",
                        "src/test/fixtures/" + version + "-lab.tar.gz",
                        "-C",
                        Files.createDirectory(lab).toString())
                .redirectErrorStream(true)
                .start();
        assertThat(tar.inputReader().readAllAsString()).isEmpty();
        assertThat(tar.waitFor()).isZero();
        runCommand(directory, "lab credentials --config lab/lab.yaml", 0);
        return lab;
    }

    private Path fetchRun(LabClient client, RunStatus run) throws Exception {
        Path output = Files.createDirectory(directory.resolve(run.runId()));
        client.fetchResults(run, output);
        runCommand(directory, "verify " + output + " --allow-unauthenticated", 0);
        return output;
    }
}
