package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Requirement;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The crash of the main deployment's services, which store more workflows than any cell. */
@Tag("long")
class ServiceCrashTest {
    private static final String PROFILE =
            "{extends: thorough, faults: {scenarioFilter: ^slow-step$}, experiments: {pairsPerFault: 0, filter: '2-step workflow: after completion, crash the services'}}";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"paged-recovery", "effectively-once-paged-recovery"})
    void shouldFailRecoveryThatLosesCompletionsBeyondItsFirstPage(String variant) throws Exception {
        Files.writeString(directory.resolve("profile.yaml"), PROFILE);

        runCommand(
                directory,
                "run --fail-fast --profile profile.yaml --seed 1 --cells 4 --output out --engine reference:" + variant,
                1);

        assertThat(readVerdict(directory.resolve("out"))
                        .getResult(Requirement.SINGLE_EFFECT)
                        .findings())
                .anyMatch(finding -> finding.cell() == null && finding.step() != null);
    }
}
