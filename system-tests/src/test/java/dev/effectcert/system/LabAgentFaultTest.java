package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.lab.credentials.CredentialFiles;
import dev.effectcert.registry.Document;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.VertxRuntime;
import dev.effectcert.verdict.Outcome;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabAgentFaultTest {
    private static final int ATTEMPTS_PER_ITEM = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRerunABoundedNumberOfTimesIfTheAgentCrashesInEveryAttempt() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            for (String attemptId : List.of(runId, runId + "-attempt2")) {
                for (int number = 0; number < ATTEMPTS_PER_ITEM; number++) {
                    Path taskDirectory = directory.resolve("agent-0/runs/" + attemptId + "/task-" + number);
                    LabFixture.waitUntil("the start of " + taskDirectory, () -> Files.exists(taskDirectory));
                    restartAgent(lab);
                }
            }

            RunStatus lastAttempt = lab.awaitRun(runId);

            assertThat(lastAttempt.attempt()).isEqualTo(2);
            assertThat(lastAttempt.rerunOf()).isEqualTo(runId);
            assertThat(lastAttempt.submission())
                    .isEqualTo(lab.client.getRun(runId).submission());
            assertThat(lastAttempt.completion().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(lastAttempt.completion().abortCause()).contains("restarted");
            lab.fetchVerifiedResults(lastAttempt.runId());
        }
    }

    @Test
    void shouldRepeatOnlyUnsealedTasksAndLeaveNothingOfAFinishedRun() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "controls");
            assertThat(lab.getNode(LabFixture.AGENT).listDescendants()).hasSizeGreaterThan(8);
            assertThat(listTaskDocuments()).isNotEmpty();
            restartAgent(lab);
            lab.awaitStage(runId, "judging");
            restartAgent(lab);

            assertPassAfterOneLoss(lab, runId);

            Path agentDirectory = directory.resolve(LabFixture.AGENT);
            LabFixture.waitUntil(
                    "removal of the run's files and task records",
                    () -> PathUtils.isEmptyDirectory(agentDirectory.resolve("runs"))
                            && PathUtils.isEmptyDirectory(agentDirectory.resolve("builds"))
                            && listTaskDocuments().isEmpty());
        }
    }

    @Test
    void shouldFinishARunOnAnAgentThatJoinsAfterTheOnlyOneHasLeft() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 20s")) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "load");

            lab.killNode(LabFixture.AGENT);
            lab.addSecondAgent();
            lab.startNode(LabFixture.SECOND_AGENT);

            assertPassAfterOneLoss(lab, runId);
            assertThat(lab.client.getRun(runId).completion().warnings())
                    .singleElement()
                    .asString()
                    .contains("logs of agent");
            assertThat(lab.client.getLab().nodes())
                    .anyMatch(node -> node.name().equals(LabFixture.SECOND_AGENT) && node.healthy());
        }
    }

    private static void assertPassAfterOneLoss(LabFixture lab, String runId) throws Exception {
        RunStatus run = lab.awaitRun(runId);

        assertThat(run.runId()).isEqualTo(runId);
        assertThat(run.completion().outcome()).as(run.completion().summary()).isEqualTo(Outcome.PASS);
        assertThat(run.completion().abortCause()).isNull();
        assertThat(Bundle.open(lab.fetchVerifiedResults(runId).resolve("evidence"))
                        .listTasks())
                .filteredOn(task -> task.getRun().hasMainDeployment())
                .extracting(task -> task.listCompleteSeals().isEmpty())
                .containsExactly(true, false);
    }

    private List<Document> listTaskDocuments() throws IOException {
        LabFile file = LabFile.loadFile(directory.resolve("lab.yaml"));
        Credentials credentials = new CredentialFiles(file)
                .loadCredentials(file.config().coordinators().getFirst());
        Vertx vertx = VertxRuntime.createVertx(1);
        try (RegistryClient registry =
                new RegistryClient(vertx, credentials, file.config().listRegistryMembers(), LabFixture.TIMEOUT)) {
            return registry.listDocuments("schedule/").toList();
        } finally {
            VertxRuntime.awaitResult(vertx.close());
        }
    }

    private static void restartAgent(LabFixture lab) throws IOException {
        lab.killNode(LabFixture.AGENT);
        lab.startNode(LabFixture.AGENT);
    }
}
