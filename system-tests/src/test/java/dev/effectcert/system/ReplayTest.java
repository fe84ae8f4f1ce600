package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldReplayFindingOfThoroughRunAndCompareItWithFixedBuild() throws Exception {
        Files.writeString(
                directory.resolve("sample.yaml"),
                "{extends: thorough, experiments: {pairsPerFault: 0, samplePercent: 1}}");
        assertThat(readOutput(
                        "run --engine reference:no-fencing --profile sample.yaml --seed 1 --cells 4 --output before",
                        1))
                .contains("replay before F1");
        Finding finding = readVerdict(directory.resolve("before"))
                .getResult(Requirement.SINGLE_EFFECT)
                .findings()
                .getFirst();

        assertThat(readOutput("verify before", 0)).contains("judge to the same verdict");
        assertThat(readOutput("explain before F1", 0)).contains(finding.experiment(), "a REPEAT", "reached point 1");
        assertThat(readOutput("export before", 0)).contains("\"cell\":" + finding.cell() + ",\"type\":\"Attempt\"");
        assertThat(directory.resolve("before/report.html"))
                .content()
                .contains(
                        "replay before F1 --engine reference:no-fencing",
                        "title=\"" + finding.experiment() + ": violation",
                        "mark repeat");

        assertThat(readOutput("replay before F1 --output again", 1)).contains("repeated-effect", "The same build");
        assertThat(readOutput("replay before F1 --engine reference --output after", 0))
                .contains("A different build");
        assertThat(readVerdict(directory.resolve("after"))
                        .getResult(Requirement.RACE_PROVEN)
                        .reason())
                .isEqualTo(Reason.NOT_REPLAYED);

        assertThat(readOutput("compare before after", 0))
                .contains("single-effect: unmet (repeated-effect) -> met", ": violation -> no-repeat");
    }

    private String readOutput(String arguments, int expectedExitCode) throws Exception {
        return runCommand(directory, arguments, expectedExitCode).readStdout();
    }
}
