package dev.effectcert.system;

import static dev.effectcert.system.CoordinatorTakeoverTest.STAGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.ClientConfig;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.verdict.Outcome;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Order(2)
@Tag("long")
class LabCoordinatorFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({"KILL, unmodified, PASS", "STOP, read-then-write-claim, FAIL"})
    void shouldPublishOneCorrectVerdictWhenCoordinatorFailsInEveryStage(
            String signal, String variant, Outcome expectedOutcome) throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant(variant, TestProfiles.QUICK);
            for (String stage : STAGES) {
                failOver(lab, lab.awaitStage(runId, stage), signal);
            }

            RunStatus run = lab.awaitRun(runId);
            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(expectedOutcome);
            assertThat(lab.client.getHistory(run.submission().buildDigest()).runs())
                    .containsExactly(run);
            assertThat(lab.client.getLab().epoch()).isGreaterThan(STAGES.size());

            Path verdictFile = lab.fetchVerifiedResults(runId).resolve("verdict.json");
            failOver(lab, lab.client.getLab().coordinator(), signal);
            assertThat(lab.fetchVerifiedResults(runId).resolve("verdict.json")).hasSameBinaryContentAs(verdictFile);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"agent-0", "witness-[45]", "(?:agent-0|coordinator-1)"})
    void shouldHandTheLeaseOnlyToAStandbyThatReachesMoreNodes(String namePattern) throws Exception {
        try (LabFixture lab = new LabFixture(directory, "", Duration.ofSeconds(10))) {
            lab.addSecondShard();
            Map<Boolean, List<String>> namesByMatch = Stream.of(
                            LabFixture.WITNESSES, LabFixture.SECOND_SHARD, List.of(LabFixture.AGENT))
                    .flatMap(List::stream)
                    .collect(Collectors.partitioningBy(name -> name.matches(namePattern)));
            for (String name : namesByMatch.get(false)) {
                lab.startNode(name);
            }
            // The first coordinator has wrong addresses for the matching nodes.
            Files.writeString(
                    directory.resolve("partitioned.yaml"),
                    Files.readString(directory.resolve("lab.yaml"))
                            .replaceAll("(" + namePattern + ", address: \"127.0.0).1", "$1.2"));
            lab.startNode("coordinator-0", List.of("sh", "-c", "exec \"$0\" $1 $2 $3 $4 partitioned.yaml"));
            String runId = lab.submitVariant("unmodified");
            lab.startNode("coordinator-1");
            LabFixture.waitUntil(
                    "a healthy standby",
                    () -> "coordinator-1".matches(namePattern)
                            || lab.client.getLab().nodes().stream()
                                    .anyMatch(node ->
                                            node.healthy() && node.name().equals("coordinator-1")));
            Thread.sleep(Duration.ofSeconds(3));
            assertThat(lab.getNode("coordinator-0").readStderr())
                    .as("while the agent is down")
                    .doesNotContain("reaches more nodes");

            for (String name : namesByMatch.get(true)) {
                lab.startNode(name);
            }

            assertThat(lab.awaitStage(runId, "services")).isEqualTo("coordinator-1");
            assertThat(lab.getNode("coordinator-0").readStderr()).contains("reaches more nodes");
        }
    }

    /** A killed coordinator returns with an empty disk, and a paused one resumes in its old epoch. */
    private static void failOver(LabFixture lab, String active, String signal) throws Exception {
        lab.signalNode(signal, active);
        lab.skipLog(active);
        ClientConfig config = lab.loadClientConfig("red");
        URI standbyUrl = config.urls().get(1 - LabFixture.COORDINATORS.indexOf(active));
        try (LabClient standby = new LabClient(
                new ClientConfig(List.of(standbyUrl), config.token(), config.certificateAuthority()),
                LabFixture.TIMEOUT)) {
            assertThat(standby.getLab().coordinator()).isNotEqualTo(active);
        }
        if (signal.equals("KILL")) {
            lab.replaceDisk(active);
        } else {
            lab.signalNode("CONT", active);
        }
    }
}
