package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabPartitionTest {
    private static final List<String> AGENTS = List.of(LabFixture.AGENT, LabFixture.SECOND_AGENT);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldHandTheLeaseToAStandbyIfOnlyTheApiIsUnreachable() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "", Duration.ofSeconds(10))) {
            for (String name : List.of("witness-0", "witness-1", "witness-2", "coordinator-0")) {
                lab.startNode(name);
            }
            lab.client.getLab();
            // The standby has a wrong apiAddress for the first coordinator.
            Files.writeString(
                    directory.resolve("partitioned.yaml"),
                    Files.readString(directory.resolve("lab.yaml")).replaceFirst("(apiAddress: \"127.0.0).1", "$1.2"));

            lab.startNode("coordinator-1", List.of("sh", "-c", "exec \"$0\" $1 $2 $3 $4 partitioned.yaml"));

            LabFixture.waitUntil(
                    "the handover", () -> lab.client.getLab().coordinator().equals("coordinator-1"));
        }
    }

    @Test
    void shouldHandTheLeaseToTheCoordinatorThatReachesTheAgentInUse() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 10m", Duration.ofSeconds(10))) {
            String runId = startRunAndSplitAgents(lab, 8);

            assertThat(lab.awaitStage(runId, "controls")).isEqualTo("coordinator-1");
        }
    }

    @Test
    void shouldRepeatNoTaskOnAnAgentThatIsCutOffFromTheWitnesses() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 30s", Duration.ofSeconds(10))) {
            lab.addSecondAgent();
            for (String witness : LabFixture.WITNESSES) {
                lab.deleteCertificate(witness);
            }
            lab.editConfig("(witness-.), address: \"127.0.0.1", "$1, address: \"$1.test");
            // The scheduler prefers the agent with the most free hosts.
            lab.editConfig("agent-0, maxHosts: 8", "agent-0, maxHosts: 17, maxRuns: 2");
            startNode(lab, LabFixture.AGENT, AGENTS::contains);
            for (String name : List.of("witness-0", "witness-1", "witness-2", "coordinator-0", "coordinator-1")) {
                startNode(lab, name, _ -> true);
            }
            String runId = lab.submitVariant("unmodified");
            startNode(lab, LabFixture.SECOND_AGENT, _ -> true);

            lab.awaitStage(runId, "races");
            assertThat(lab.client.getRun(runId).hostsByAgent()).containsOnlyKeys(LabFixture.SECOND_AGENT);
            assertThat(lab.awaitRun(runId).runId()).isEqualTo(runId);
        }
    }

    @Test
    void shouldFinishARunWhoseAgentsNoSingleCoordinatorReaches() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 30s", Duration.ofSeconds(10))) {
            String runId = startRunAndSplitAgents(lab, 4);

            RunStatus run = lab.awaitRun(runId);

            assertThat(run.completion().outcome())
                    .as(run.completion().summary())
                    .isEqualTo(Outcome.PASS);
            assertThat(run.hostsByAgent()).containsOnlyKeys(AGENTS);
        }
    }

    /** Leaves the active coordinator cut off from one agent of the run, and the standby from the other agent. */
    private String startRunAndSplitAgents(LabFixture lab, int maxHosts) throws Exception {
        lab.addSecondAgent();
        for (String agent : AGENTS) {
            lab.deleteCertificate(agent);
        }
        lab.editConfig(
                "(agent-.), address: \"127.0.0.1(.*)maxHosts: 8", "$1, address: \"$1.test$2maxHosts: " + maxHosts);
        for (String name : List.of("witness-0", "witness-1", "witness-2", "agent-0", "agent-1", "coordinator-0")) {
            startNode(lab, name, _ -> true);
        }
        Build build =
                lab.client.uploadBuild(CommandProcess.LAUNCHER.resolveSibling("engines/variants/unmodified.yaml"));
        String runId = lab.client
                .submitRun(new RunRequest(
                        build.buildId(), null, TestProfiles.readShortLoad() + DaemonLab.NARROW_RACES, 7L, "key"))
                .runId();
        LabFixture.waitUntil(
                "stage services",
                () -> lab.getNode("coordinator-0").readStderr().contains("is in stage services"));
        String usedAgent =
                Collections.min(lab.client.getRun(runId).hostsByAgent().keySet());
        lab.killNode("coordinator-0");
        startNode(lab, "coordinator-0", agent -> !agent.equals(usedAgent));
        lab.client.getLab();
        startNode(lab, "coordinator-1", usedAgent::equals);
        return runId;
    }

    /** The node's own hosts file has a wrong address for each peer that it must not reach. */
    private void startNode(LabFixture lab, String name, Predicate<String> reachesPeer) throws IOException {
        Path hosts = Files.write(
                directory.resolve(name + ".hosts"),
                Stream.concat(AGENTS.stream(), LabFixture.WITNESSES.stream())
                        .map(peer -> (reachesPeer.test(peer) ? "127.0.0.1 " : "127.0.0.2 ") + peer + ".test")
                        .toList());
        lab.startNode(
                name,
                List.of(
                        "sh",
                        "-c",
                        "EFFECTCERT_JAVA_OPTIONS=\"$EFFECTCERT_JAVA_OPTIONS -Dvertx.disableDnsResolver=true -Djdk.net.hosts.file=$0\" exec \"$@\"",
                        hosts.toString()));
    }
}
