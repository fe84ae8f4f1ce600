package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Requirement;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldReplayFindingOfThoroughRunAndCompareItWithFixedBuild() throws Exception {
        Files.writeString(
                directory.resolve("sample.yaml"),
                "{extends: thorough, experiments: {pairsPerFault: 0, samplePercent: 1}}");
        String summary = readOutput(
                "run --engine reference:no-fencing --profile sample.yaml --seed 1 --cells 4 --output before", 1);
        var verdict = readVerdict(directory.resolve("before"));
        Finding finding =
                verdict.getResult(Requirement.SINGLE_EFFECT).findings().getFirst();
        // A fault of the load can hit the winner of a race, whose finding is then listed first.
        var raceFindings = verdict.getResult(Requirement.EXCLUSIVE_CLAIM).findings();
        String findingId = "F" + (raceFindings.size() + 1);
        assertThat(finding.id()).isEqualTo(findingId);
        assertThat(summary)
                .contains(
                        raceFindings.isEmpty()
                                ? "replay before F1"
                                : "explain before " + raceFindings.getFirst().step());

        assertThat(readOutput("verify before --allow-unauthenticated", 0)).contains("judge to the same verdict");
        assertThat(readOutput("explain before " + findingId, 0))
                .contains(finding.experiment(), "a REPEAT", "reached point 1");
        assertThat(readOutput("export before", 0)).contains("\"cell\":" + finding.cell() + ",\"type\":\"Attempt\"");
        assertThat(directory.resolve("before/report.html"))
                .content()
                .contains(
                        "replay before " + findingId + " --engine reference:no-fencing",
                        "title=\"" + finding.experiment() + ": violation",
                        "mark repeat");

        assertThat(readOutput("replay before " + findingId + " --output again", 1))
                .contains("repeated-effect", "The same build");
        assertThat(readOutput("replay before " + findingId + " --engine reference --output after", 0))
                .contains("A different build");
        assertThat(readVerdict(directory.resolve("after"))
                        .getResult(Requirement.RACE_PROVEN)
                        .reason())
                .isEqualTo(Reason.NOT_REPLAYED);

        assertThat(readOutput("compare before after", 0))
                .contains("single-effect: unmet (repeated-effect) -> met", ": violation -> no-repeat");
    }

    /** The first runs a step again after more than the quiet window, and the second's finding is in a row that a replay omits. */
    @Tag("long")
    @ParameterizedTest
    @CsvSource({"late-redelivery, REPEATED_EFFECT, 1", "undeclared-takeover, UNDECLARED_TAKEOVER, 2"})
    void shouldReproduceTheFindingOfAnUnchangedBuild(String variant, Reason reason, int expectedExitCode)
            throws Exception {
        readOutput("run --engine reference:" + variant + " --profile quick --seed 1 --output before", expectedExitCode);
        Finding finding = readVerdict(directory.resolve("before")).requirements().stream()
                .flatMap(row -> row.findings().stream())
                .filter(candidate -> candidate.reason() == reason && candidate.experiment() != null)
                .findFirst()
                .orElseThrow();

        readOutput("replay before " + finding.experiment() + " --output again", expectedExitCode);

        assertThat(readVerdict(directory.resolve("again")).requirements()).anyMatch(row -> row.reason() == reason);
    }

    private String readOutput(String arguments, int expectedExitCode) throws Exception {
        return runCommand(directory, arguments, expectedExitCode).readStdout();
    }
}
