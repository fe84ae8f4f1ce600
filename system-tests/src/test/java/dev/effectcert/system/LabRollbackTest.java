package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabRollbackTest {
    private static final String RECOVER = "lab recover --lab credentials/clients/";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldSignNoSecondVerdictAfterAllRegistryDisksAreRestored() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "services");
            for (String witness : LabFixture.WITNESSES) {
                lab.signalNode("STOP", witness);
                PathUtils.copyDirectory(directory.resolve(witness), directory.resolve(witness + ".backup"));
                lab.signalNode("CONT", witness);
            }
            Completion published = lab.awaitRun(runId).completion();
            assertThat(published.outcome()).as(published.summary()).isEqualTo(Outcome.PASS);

            LabFixture.COORDINATORS.forEach(lab::killNode);
            LabFixture.WITNESSES.forEach(lab::killNode);
            for (String witness : LabFixture.WITNESSES) {
                ScratchDirectory.deleteIfExists(directory.resolve(witness));
                Files.move(directory.resolve(witness + ".backup"), directory.resolve(witness));
                lab.startNode(witness);
            }
            // Only the agent remembers the verdict.
            for (String coordinator : LabFixture.COORDINATORS) {
                lab.replaceDisk(coordinator);
            }

            LabFixture.waitUntil(
                    "detection of the rollback", () -> lab.client.getLab().problem() != null);
            assertThatThrownBy(() -> lab.client.getRun(runId)).hasMessageContaining("lab recover");
            CommandProcess.runCommand(directory, RECOVER + "red.yaml --accept-loss", 64);
            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1)
                            .readStdout())
                    .containsPattern(runId + " +red +published +pass");
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);

            RunStatus restored = lab.client.getRun(runId);
            assertThat(restored.state()).isEqualTo(RunState.FINISHED);
            assertThat(restored.completion())
                    .usingRecursiveComparison()
                    .ignoringFields("finishedAt", "warnings")
                    .isEqualTo(published);
            assertThat(restored.completion().warnings())
                    .singleElement()
                    .asString()
                    .contains("older disks");
            assertThatThrownBy(() -> lab.fetchVerifiedResults(runId)).hasMessageContaining("were lost");
            lab.awaitStage(lab.submitVariant("unmodified"), "controls");
        }
    }
}
