package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static dev.effectcert.system.GroundTruthComparison.assertMatchesGroundTruth;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.effectcert.protocol.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("long")
class VariantMatrixTest {
    private static final String VARIANT_PREFIX = "reference:";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    static List<String> listVariants() throws IOException {
        Path expectations = CommandProcess.LAUNCHER.resolveSibling("engines/variants/selftest/expectations");
        try (Stream<Path> files = Files.list(expectations)) {
            return files.sorted()
                    .flatMap(file -> YamlFiles.readTree(file).findValuesAsText("engine").stream())
                    .filter(engine -> engine.startsWith(VARIANT_PREFIX))
                    .map(engine -> engine.substring(VARIANT_PREFIX.length()))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listVariants")
    void shouldGiveExpectedVerdictWithFindingsThatMatchGroundTruth(String variant) throws Exception {
        CommandProcess selftest =
                runCommand(directory, "selftest --fail-fast --keep --output out --variants " + variant, 0);
        assumeFalse(selftest.readStderr().contains("needs libfaketime"), "libfaketime is not installed");

        assertThat(selftest.readStdout()).contains(variant, "1 of 1 runs gave the expected result");
        assertMatchesGroundTruth(directory.resolve("out/" + variant + "-seed-1"));
    }
}
