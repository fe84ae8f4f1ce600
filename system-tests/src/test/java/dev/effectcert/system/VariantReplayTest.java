package dev.effectcert.system;

import static dev.effectcert.system.GroundTruthComparison.assertMatchesGroundTruth;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the variants whose expectation names an experiment or scenarios. One command replays all of them, on one lab. */
@Order(1)
@Tag("long")
class VariantReplayTest {
    private static final Duration TIMEOUT = Duration.ofHours(1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static JsonNode trials;
    private static String stderr;

    static List<String> listVariants() throws IOException {
        return VariantExpectations.listVariants(VariantExpectations.IS_REPLAYED);
    }

    @BeforeAll
    static void replayVariants() throws Exception {
        // A replay mostly waits, and the other tests need most of the machine.
        int parallelism = Math.max(2, Runtime.getRuntime().availableProcessors() / 6);
        try (CommandProcess selftest = CommandProcess.startCommand(
                directory,
                "selftest --short --keep --json --output out --parallel %d --variants %s"
                        .formatted(parallelism, String.join(",", listVariants())))) {
            selftest.getHandle().onExit().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            stderr = selftest.readStderr();
            assertThat(selftest.readStdout()).as(stderr).isNotEmpty();
            trials = Json.MAPPER.readTree(selftest.readStdout()).get("runs");
        }
    }

    @ParameterizedTest
    @MethodSource("listVariants")
    void shouldGiveExpectedVerdictWithFindingsThatMatchGroundTruth(String variant) throws Exception {
        assumeFalse(stderr.contains("Skipping " + variant + ","), "this machine lacks libfaketime or FUSE");
        List<JsonNode> variantTrials = trials.valueStream()
                .filter(trial -> trial.at("/expected/engine").asText().equals("reference:" + variant))
                .toList();

        assertThat(variantTrials).isNotEmpty();
        for (JsonNode trial : variantTrials) {
            assertThat(trial.get("matches").asBoolean())
                    .as("%s in %s", trial, directory)
                    .isTrue();
            assertMatchesGroundTruth(
                    directory.resolve(trial.get("outputDirectory").asText()));
        }
    }
}
