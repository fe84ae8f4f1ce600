package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabAgentFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRerunABoundedNumberOfTimesAfterAgentCrashes() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String exhaustedId = lab.submitVariant("unmodified");
            crashAgent(lab, exhaustedId);
            crashAgent(lab, exhaustedId + "-attempt2");
            RunStatus lastAttempt = lab.awaitRun(exhaustedId);
            assertThat(lastAttempt.attempt()).isEqualTo(2);
            assertThat(lastAttempt.completion().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            lab.fetchVerifiedResults(lastAttempt.runId());

            String runId = lab.submitVariant("unmodified");
            crashAgent(lab, runId);
            RunStatus rerun = lab.awaitRun(runId);
            RunStatus crashed = lab.client.getRun(runId);
            assertThat(crashed.completion().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(rerun.rerunOf()).isEqualTo(runId);
            assertThat(rerun.submission()).isEqualTo(crashed.submission());
            assertThat(rerun.completion().outcome())
                    .as(rerun.completion().summary())
                    .isEqualTo(Outcome.PASS);

            Path agentDirectory = directory.resolve(LabFixture.AGENT);
            LabFixture.waitUntil(
                    "removal of all runs' files",
                    () -> PathUtils.isEmptyDirectory(agentDirectory.resolve("runs"))
                            && PathUtils.isEmptyDirectory(agentDirectory.resolve("builds")));
        }
    }

    private static void crashAgent(LabFixture lab, String runId) throws IOException {
        lab.awaitStage(runId, "controls");
        assertThat(lab.getNode(LabFixture.AGENT).listDescendants()).hasSizeGreaterThan(8);
        lab.killNode(LabFixture.AGENT);
        lab.startNode(LabFixture.AGENT);
    }
}
