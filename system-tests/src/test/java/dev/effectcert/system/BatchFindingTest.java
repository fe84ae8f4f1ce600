package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class BatchFindingTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldExplainAFindingOfABatchAndReplayItAloneAndThenInItsBatch() throws Exception {
        readOutput("selftest --batched --keep --variants random-child-id --output out", 0);
        String run = "out/random-child-id-seed-1";
        Finding finding = readVerdict(directory.resolve(run))
                .getResult(Requirement.SINGLE_EFFECT)
                .findings()
                .getFirst();

        assertThat(readOutput("explain %s %s".formatted(run, finding.id()), 0))
                .contains("experiment %s started".formatted(finding.experiment()))
                .containsOnlyOnce("reached point 1");
        assertThat(readOutput("explain %s %s".formatted(run, finding.experiment()), 0))
                .contains("in a batch of");
        assertThat(readOutput("replay %s %s --output again".formatted(run, finding.id()), 1))
                .doesNotContain("in its batch");
        assertThat(readOutput(
                        "replay %s %s --engine reference:derived-child-id --output fixed".formatted(run, finding.id()),
                        0))
                .contains("in its batch");
        assertThat(Bundle.open(directory.resolve("fixed/batch/evidence"))
                        .getRun()
                        .replayBatch())
                .hasSizeGreaterThan(1);
        assertThat(readVerdict(directory.resolve("fixed/batch"))
                        .coverage()
                        .experiments()
                        .landedInBatches())
                .isGreaterThan(1);
    }

    private String readOutput(String arguments, int expectedExitCode) throws Exception {
        return runCommand(directory, arguments, expectedExitCode).readStdout();
    }
}
