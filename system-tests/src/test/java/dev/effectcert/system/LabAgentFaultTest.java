package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.AgentClient;
import dev.effectcert.agent.api.HttpAgentClient;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.verdict.Outcome;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabAgentFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRerunABoundedNumberOfTimesAfterAgentCrashes() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String exhaustedId = lab.submitVariant("unmodified");
            crashAgent(lab, exhaustedId);
            crashAgent(lab, exhaustedId + "-attempt2");
            RunStatus lastAttempt = lab.awaitRun(exhaustedId);
            assertThat(lastAttempt.attempt()).isEqualTo(2);
            assertThat(lastAttempt.completion().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            lab.fetchVerifiedResults(lastAttempt.runId());

            String runId = lab.submitVariant("unmodified");
            crashAgent(lab, runId);
            RunStatus rerun = lab.awaitRun(runId);
            RunStatus crashed = lab.client.getRun(runId);
            assertThat(crashed.completion().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(rerun.rerunOf()).isEqualTo(runId);
            assertThat(rerun.submission()).isEqualTo(crashed.submission());
            assertThat(rerun.completion().outcome())
                    .as(rerun.completion().summary())
                    .isEqualTo(Outcome.PASS);

            Path agentDirectory = directory.resolve(LabFixture.AGENT);
            LabFixture.waitUntil(
                    "removal of all runs' files",
                    () -> PathUtils.isEmptyDirectory(agentDirectory.resolve("runs"))
                            && PathUtils.isEmptyDirectory(agentDirectory.resolve("builds")));
        }
    }

    @Test
    void shouldReportNoAbortIfTheAgentIsLostAfterItsSeal() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            lab.killNode("coordinator-1");
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "quiet");
            long epoch = lab.client.getLab().epoch();
            lab.killNode("coordinator-0");
            commitSeal(runId, epoch);
            lab.killNode(LabFixture.AGENT);

            lab.startNode(LabFixture.AGENT);
            lab.startNode("coordinator-0");

            lab.awaitRun(runId);
            Completion completion = lab.client.getRun(runId).completion();
            assertThat(completion.outcome()).as(completion.summary()).isEqualTo(Outcome.PASS);
            assertThat(completion.abortCause()).isNull();
        }
    }

    /** Acts as a coordinator that ends before it stores the seals. */
    private void commitSeal(String runId, long epoch) throws IOException {
        LabFile file = LabFile.loadFile(directory.resolve("lab.yaml"));
        Credentials credentials = new CredentialFiles(file)
                .loadCredentials(file.config().coordinators().getFirst());
        Vertx vertx = VertxRuntime.createVertx(1);
        try (JsonClient client = new JsonClient(vertx, credentials)) {
            AgentClient agent = new HttpAgentClient(
                    client, file.config().agents().getFirst().address(), runId, epoch);
            LabFixture.waitUntil(
                    "the seal",
                    () -> agent.pollProgress(null).phaseDone()
                            && agent.prepareSeal()
                            && agent.commitSeal().isPresent());
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }

    private static void crashAgent(LabFixture lab, String runId) throws IOException {
        lab.awaitStage(runId, "controls");
        assertThat(lab.getNode(LabFixture.AGENT).listDescendants()).hasSizeGreaterThan(8);
        lab.killNode(LabFixture.AGENT);
        lab.startNode(LabFixture.AGENT);
    }
}
