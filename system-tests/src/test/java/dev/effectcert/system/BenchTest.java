package dev.effectcert.system;

import static dev.effectcert.system.CommandProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Json;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchTest {
    @TempDir
    Path directory;

    @Test
    void shouldVerifyEveryEffectWhileAReplicaIsKilled() throws Exception {
        JsonNode result = runBenchmark(
                "witness --shards 1 --lanes 1 --event-loops 2 --in-flight 16 --pipeline-depth 4 --rate 500 --warmup 1 --duration 1 --seed 1 --fault kill-replica");

        assertThat(result.get("verifiedEffects").intValue()).isBetween(900, 1100);
        assertThat(result.get("effectsPerSecond").isNumber()).isTrue();
    }

    @Test
    void shouldReportLoadRateOfPassingRun() throws Exception {
        JsonNode result =
                runBenchmark("run --seed 1 " + TestProfiles.writeProfile(directory, TestProfiles.readShortLoad()));

        assertThat(result.get("effectsPerSecond").longValue()).isPositive();
        assertThat(result.at("/counts/effects").intValue())
                .isPositive()
                .isEqualTo(result.at("/counts/steps").intValue());
    }

    @Test
    void shouldFindThePlantedDuplicatesInGeneratedEvidence() throws Exception {
        JsonNode result = runBenchmark("judge --steps 200000 --duplicates 100 --effectively-once --seed 1");

        assertThat(result.get("duplicates").intValue()).isEqualTo(100);
        assertThat(result.get("effects").intValue()).isGreaterThanOrEqualTo(200_100);
    }

    private JsonNode runBenchmark(String arguments) throws Exception {
        CommandProcess bench = runCommand(directory, "bench " + arguments + " --json", 0);
        assertThat(directory.resolve("runs")).isEmptyDirectory();
        return Json.MAPPER.readTree(bench.readStdout());
    }
}
