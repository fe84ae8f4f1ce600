package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.readVerdict;
import static dev.effectcert.system.CommandProcess.runCommand;
import static dev.effectcert.system.CommandProcess.startCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class HarnessFailureTest {
    private static final String RUN = "run --engine reference --seed 3 --output out";
    // The quick profile's load lasts more than 2 s, so effects are in flight after this delay.
    private static final Duration KILL_DELAY = Duration.ofMillis(500);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldKeepOutcomeAndEffectCountWhenOneWitnessIsKilled() throws Exception {
        killDuringLoad(RUN, List.of("witness-0"), 0);

        Verdict verdict = readVerdict(directory.resolve("out"));
        assertThat(verdict.counts().effects())
                .isEqualTo(verdict.counts().steps())
                .isGreaterThan(Profiles.load(Profiles.QUICK).steps());
        runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    @Test
    void shouldLeaveUnpublishedRunnerBlockedWhenRegistryLosesMajority() throws Exception {
        String summary = killDuringLoad(RUN, List.of("witness-1", "witness-2"), 3);

        assertThat(summary).startsWith("runner_blocked").contains("publication is unknown");
        JsonNode verdict =
                Json.MAPPER.readTree(directory.resolve("out/verdict.json").toFile());
        assertThat(verdict.get("outcome").asText()).isEqualTo("runner_blocked");
        assertThat(verdict.get("published").asText()).isEqualTo("false");
        assertThat(directory.resolve("out/lab/witness-1")).isNotEmptyDirectory();
        runCommand(directory, "verify out --allow-unauthenticated", 1);
    }

    @Test
    void shouldPrintCauseOfUnpublishedBenchmarkRun() throws Exception {
        try (CommandProcess run = startCommand(
                directory, "bench run " + TestProfiles.writeProfile(directory, TestProfiles.readFewScenarios()))) {
            run.awaitStage("load");
            List.of("witness-1", "witness-2").forEach(node -> run.findNode(node).destroyForcibly());
            run.assertExitCode(3);

            assertThat(run.readStderr()).contains("Cause: the registry cannot be reached");
        }
    }

    @Test
    void shouldPublishRunnerBlockedWhenAnotherShardLosesMajority() throws Exception {
        killDuringLoad(RUN + " --shards 2", List.of("witness-3", "witness-4"), 3);

        assertEvidenceIncomplete();
    }

    @Test
    void shouldRestartAKilledAgentAndRepeatItsTasks() throws Exception {
        killDuringLoad(RUN, List.of("agent-0"), 0);

        assertThat(Bundle.open(directory.resolve("out/evidence")).listTasks())
                .filteredOn(task -> task.getRun().hasMainDeployment())
                .extracting(task -> task.listCompleteSeals().isEmpty())
                .containsExactly(true, false);
        runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    private String killDuringLoad(String arguments, List<String> nodes, int expectedExitCode) throws Exception {
        try (CommandProcess run = startCommand(
                directory, arguments + " " + TestProfiles.writeProfile(directory, TestProfiles.readFewScenarios()))) {
            run.awaitStage("load");
            Thread.sleep(KILL_DELAY);
            nodes.forEach(
                    node -> assertThat(run.findNode(node).destroyForcibly()).isTrue());
            run.assertExitCode(expectedExitCode);
            return run.readStdout();
        }
    }

    private void assertEvidenceIncomplete() throws IOException {
        Verdict verdict = readVerdict(directory.resolve("out"));
        assertThat(verdict.outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        assertThat(verdict.getResult(Requirement.EVIDENCE_COMPLETE).status()).isEqualTo(Status.RUNNER_BLOCKED);
    }
}
