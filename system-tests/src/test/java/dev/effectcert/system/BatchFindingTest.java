package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.checker.JudgedCells;
import dev.effectcert.verdict.experiment.ExperimentJudge;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class BatchFindingTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldExplainAFindingOfABatchAndReplayItAloneAndThenInItsBatch() throws Exception {
        readOutput("selftest --batched --keep --variants rate-limit-dropped --output out", 0);
        String run = "out/rate-limit-dropped-seed-1";
        // An experiment that missed its round has run alone, and its replay needs no batch.
        JudgedCells cells = ExperimentJudge.judgeCells(Bundle.open(directory.resolve(run + "/evidence")));
        Finding finding = readVerdict(directory.resolve(run)).getResult(Requirement.NO_LOST_EFFECT).findings().stream()
                .filter(candidate -> cells.findExperiment(candidate).orElseThrow().attempts().stream()
                        .allMatch(entry -> entry.attempt().isBatched()))
                .findFirst()
                .orElseThrow();

        assertThat(readOutput("explain %s %s".formatted(run, finding.id()), 0))
                .contains("experiment %s started".formatted(finding.experiment()))
                .containsOnlyOnce("reached point 1");
        assertThat(readOutput("explain %s %s".formatted(run, finding.experiment()), 0))
                .contains("in a batch of");
        assertThat(readOutput("replay %s %s --output again".formatted(run, finding.id()), 1))
                .doesNotContain("in its batch");
        assertThat(readOutput("replay %s %s --engine reference --output fixed".formatted(run, finding.id()), 0))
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
