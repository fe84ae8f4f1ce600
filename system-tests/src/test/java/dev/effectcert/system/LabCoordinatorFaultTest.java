package dev.effectcert.system;

import static dev.effectcert.system.CoordinatorTakeoverTest.STAGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.verdict.Outcome;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Order(2)
@Tag("long")
class LabCoordinatorFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"KILL, unmodified, PASS", "STOP, read-then-write-claim, FAIL"})
    void shouldPublishOneCorrectVerdictWhenCoordinatorFailsInEveryStage(
            String signal, String variant, Outcome expectedOutcome) throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant(variant);
            for (String stage : STAGES) {
                failOver(lab, lab.awaitStage(runId, stage), signal);
            }

            RunStatus run = lab.awaitRun(runId);
            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(expectedOutcome);
            assertThat(lab.client.getHistory(run.submission().buildDigest()).runs())
                    .containsExactly(run);
            assertThat(lab.client.getLab().epoch()).isGreaterThan(STAGES.size());

            Path verdictFile = lab.fetchVerifiedResults(runId).resolve("verdict.json");
            failOver(lab, lab.client.getLab().coordinator(), signal);
            assertThat(lab.fetchVerifiedResults(runId).resolve("verdict.json")).hasSameBinaryContentAs(verdictFile);
        }
    }

    /** A killed coordinator returns with an empty disk, and a paused one resumes in its old epoch. */
    private static void failOver(LabFixture lab, String active, String signal) throws Exception {
        lab.signalNode(signal, active);
        lab.skipLog(active);
        ClientConfig config = lab.loadClientConfig("red");
        URI standbyUrl = config.urls().get(1 - LabFixture.COORDINATORS.indexOf(active));
        try (LabClient standby = new LabClient(
                new ClientConfig(List.of(standbyUrl), config.token(), config.certificateAuthority()),
                LabFixture.TIMEOUT)) {
            assertThat(standby.getLab().coordinator()).isNotEqualTo(active);
        }
        if (signal.equals("KILL")) {
            lab.replaceDisk(active);
        } else {
            lab.signalNode("CONT", active);
        }
    }
}
