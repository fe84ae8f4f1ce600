package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static dev.effectcert.system.GroundTruthComparison.assertMatchesGroundTruth;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the variants that {@link VariantReplayTest} does not. With {@code -Dvariants.whole}, it checks all under {@code quick}. */
@Tag("long")
class VariantMatrixTest {
    private static final boolean IS_WHOLE_MATRIX = Boolean.getBoolean("variants.whole");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    static List<String> listVariants() throws IOException {
        return VariantExpectations.listVariants(
                entry -> IS_WHOLE_MATRIX || !VariantExpectations.IS_REPLAYED.test(entry));
    }

    @ParameterizedTest
    @MethodSource("listVariants")
    void shouldGiveExpectedVerdictWithFindingsThatMatchGroundTruth(String variant) throws Exception {
        String command = IS_WHOLE_MATRIX ? "selftest" : "selftest --short";
        CommandProcess selftest =
                runCommand(directory, command + " --fail-fast --keep --output out --variants " + variant, 0);
        assumeFalse(selftest.readStderr().contains("needs libfaketime"), "libfaketime is not installed");

        assertThat(selftest.readStdout()).contains(variant, "1 of 1 runs gave the expected result");
        assertMatchesGroundTruth(directory.resolve("out/" + variant + "-seed-1"));
    }
}
