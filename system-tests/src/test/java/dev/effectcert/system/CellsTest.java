package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.cell.CellEvidence;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CellsTest {
    private static final String PROFILE =
            "{extends: thorough, races: {widths: {2: 1, 4: 1}}, experiments: {pairsPerFault: 0, samplePercent: 2}}";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRunExperimentsInTheSandboxesOfTwoAgents() throws Exception {
        Path output = Files.createDirectory(directory.resolve("output"));
        try (DaemonLab lab = new DaemonLab(directory);
                RunExecution execution = lab.takeOverRun(lab.createRegistration(PROFILE), output, _ -> {})) {
            Verdict verdict = execution.executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(verdict.counts().experiments()).isGreaterThan(5);
            assertThat(lab.streamDescendants())
                    .noneMatch(
                            process -> process.info().commandLine().orElse("").contains("@jvm.args"));
        }
        List<CellEvidence> cells = CellEvidence.readCells(Bundle.open(output.resolve("evidence")));
        assertThat(cells)
                .hasSizeLessThanOrEqualTo(6)
                .map(CellEvidence::getAgent)
                .contains(0, 1);
        assertThat(output.resolve("logs/cell-1-host-2.log")).exists();
    }
}
