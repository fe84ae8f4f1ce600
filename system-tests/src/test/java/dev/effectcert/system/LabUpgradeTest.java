package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.plan.migration.Version1Migration;
import dev.effectcert.report.RunOutput;
import dev.effectcert.transport.PortReservation;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts today's daemons on the witness disks that {@code scripts/record-lab-fixture} recorded with harness 0.1.0. */
@Timeout(900)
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
        for (int port : FIXTURE_PORTS) {
            LabFixture.waitUntil("release of port " + port, () -> {
                PortReservation reservation = PortReservation.tryReserve(port);
                return reservation != null && ports.add(reservation);
            });
        }
        Path lab = directory.resolve("lab");
        ArchiveExtractor.extractArchive(Path.of("src/test/fixtures/0.1.0-lab.tar.gz"), lab, Long.MAX_VALUE);
        runCommand(directory, "lab credentials --config lab/lab.yaml", 0);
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
            assertThat(readVerdict(interrupted).outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(readVerdict(interrupted).counts().effects()).isPositive();
            Bundle evidence = RunOutput.openEvidence(interrupted);
            assertThat(evidence.getPlan().getSchedule())
                    .isEqualTo(Version1Migration.rebuildPlan(
                                    2,
                                    evidence.getRun().profile(),
                                    evidence.getRun().manifest())
                            .getSchedule());

            for (RunStatus run : runs.subList(1, 3)) {
                Verdict verdict = readVerdict(fetchRun(client, client.awaitRun(run.runId(), _ -> {})));
                assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
                assertThat(verdict.rulesVersion()).isEqualTo(Verdict.RULES_VERSION);
            }
            runCommand(directory, "lab purge " + finished + " --lab lab/credentials/clients/admin.yaml", 0);
        }
    }

    private Path fetchRun(LabClient client, RunStatus run) throws Exception {
        Path output = Files.createDirectory(directory.resolve(run.runId()));
        client.fetchResults(run, output);
        runCommand(directory, "verify " + output, 0);
        return output;
    }
}
