package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.supervisor.clock.Libfaketime;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LabRollbackTest {
    private static final String RECOVER = "lab recover --lab credentials/clients/";

    private static final String PURGE = "lab purge --lab credentials/clients/admin.yaml ";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldSignNoSecondVerdictAfterAllRegistryDisksAreRestored() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "services");
            backUpShard(lab);
            Completion published = lab.awaitRun(runId).completion();
            assertThat(published.outcome()).as(published.summary()).isEqualTo(Outcome.PASS);

            restoreShard(lab);
            // Only the agent remembers the verdict.
            for (String coordinator : LabFixture.COORDINATORS) {
                lab.replaceDisk(coordinator);
            }

            LabFixture.waitUntil(
                    "detection of the rollback", () -> lab.client.getLab().problem() != null);
            assertThatThrownBy(() -> lab.client.getRun(runId)).hasMessageContaining("lab recover");
            CommandProcess.runCommand(directory, RECOVER + "red.yaml --accept-loss", 64);
            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1)
                            .readStdout())
                    .containsPattern(runId + " +red +published +pass");
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);

            RunStatus restored = lab.client.getRun(runId);
            assertThat(restored.state()).isEqualTo(RunState.FINISHED);
            assertThat(restored.completion())
                    .usingRecursiveComparison()
                    .ignoringFields("finishedAt", "warnings")
                    .isEqualTo(published);
            assertThat(restored.completion().warnings())
                    .singleElement()
                    .asString()
                    .contains("older disks");
            assertThatThrownBy(() -> lab.fetchVerifiedResults(runId)).hasMessageContaining("were lost");
            CommandProcess.runCommand(directory, PURGE + runId, 0);
            assertThat(lab.client.getRun(runId).evidencePurged()).isTrue();
            lab.awaitStage(lab.submitVariant("unmodified"), "controls");
        }
    }

    @Test
    void shouldServeTheRunOfANewerDiskThatReturnsAfterTheRestoredShardHasRun() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            lab.client.getLab();
            backUpShard(lab);
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "services");
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            Path certificate = lab.fetchVerifiedResults(runId).resolve("certificate.json");
            awaitReplication(lab);
            lab.killNode("witness-0");
            PathUtils.copyDirectory(directory.resolve("witness-0"), directory.resolve("newer"));

            restoreShard(lab);
            lab.startNode("coordinator-0");
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1);

            lab.killNode("coordinator-0");
            LabFixture.WITNESSES.forEach(lab::killNode);
            ScratchDirectory.deleteIfExists(directory.resolve("witness-0"));
            Files.move(directory.resolve("newer"), directory.resolve("witness-0"));
            for (String name : List.of("witness-0", "witness-1", "witness-2", "coordinator-0")) {
                lab.startNode(name);
            }

            CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 0);
            assertThat(lab.fetchVerifiedResults(runId).resolve("certificate.json"))
                    .hasSameBinaryContentAs(certificate);
        }
    }

    @Test
    void shouldNotExecuteARunAgainThatWasQueuedAtTheTimeOfTheBackup() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            for (String name : List.of("witness-0", "witness-1", "witness-2", "coordinator-0", "coordinator-1")) {
                lab.startNode(name);
            }
            String runId = lab.submitVariant("unmodified");
            awaitReplication(lab);
            backUpShard(lab);
            lab.startNode(LabFixture.AGENT);
            lab.awaitStage(runId, "hosts");

            restoreShard(lab);
            lab.killNode(LabFixture.AGENT);
            lab.startNode(LabFixture.AGENT);
            lab.startNode("coordinator-0");
            lab.startNode("coordinator-1");

            LabFixture.waitUntil("the verdict", () -> lab.client.getRun(runId).state() == RunState.FINISHED);
            Completion completion = lab.client.getRun(runId).completion();
            assertThat(completion.outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(completion.abortCause()).contains("had started before the lab was restored");
            assertThat(completion.rerunId()).isNotNull();
        }
    }

    /** The agent has seen a higher epoch and further tasks than the restored registry has. */
    @Test
    void shouldNotPassARunThatWasRunningAtTheTimeOfTheBackup() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 20s")) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            String active = lab.awaitStage(runId, "hosts");
            backUpShard(lab);
            lab.replaceDisk(active);
            lab.replaceDisk(lab.awaitStage(runId, "scenarios"));
            lab.client.getLab();

            restoreShard(lab);
            for (String coordinator : LabFixture.COORDINATORS) {
                lab.startNode(coordinator);
            }
            RunStatus rerun = lab.awaitRun(runId);

            Completion completion = lab.client.getRun(runId).completion();
            assertThat(completion.outcome()).as(completion.summary()).isEqualTo(Outcome.RUNNER_BLOCKED);
            lab.fetchVerifiedResults(runId);
            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1)
                            .readStdout())
                    .containsPattern(runId + " +red +evidence");
            assertThat(rerun.completion().outcome())
                    .as(rerun.completion().summary())
                    .isEqualTo(Outcome.PASS);
        }
    }

    /** No node remembers the lost records, since the agent's disk and the active coordinator are lost too. So the run continues. */
    @Test
    void shouldReuseNoTaskNumberOfARunThatContinuesAfterARestore() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 20s")) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "hosts");
            backUpShard(lab);
            lab.awaitStage(runId, "scenarios");
            Path runDirectory = directory.resolve("agent-0/runs/" + runId);
            LabFixture.waitUntil("the first cell", () -> Files.exists(runDirectory.resolve("task-1")));
            Set<String> earlierTasks = Set.of(runDirectory.toFile().list());

            restoreShard(lab);
            lab.replaceDisk(LabFixture.AGENT);
            for (String coordinator : LabFixture.COORDINATORS) {
                lab.startNode(coordinator);
            }

            assertThat(lab.awaitRun(runId).runId()).isEqualTo(runId);
            assertThat(Bundle.open(lab.fetchVerifiedResults(runId).resolve("evidence"))
                            .listTasks())
                    .filteredOn(task -> !task.listCompleteSeals().isEmpty())
                    .extracting(task ->
                            RunDescription.formatTaskDirectory(task.getRun().findTaskNumber()))
                    .isNotEmpty()
                    .doesNotContainAnyElementsOf(earlierTasks);
        }
    }

    /** Only the agent's disk shows the loss, and only the standby's has the records of the violation. */
    @Test
    void shouldFailARunWhoseViolationWasShownBeforeTheWholeLabWasRestored() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            LabFixture.waitUntil(
                    "both coordinators",
                    () -> lab.client.getLab().nodes().stream().allMatch(NodeStatus::healthy));
            String runId = lab.submitVariant(
                    "read-then-write-claim", TestProfiles.readShortLoad() + "windows: {quietFloor: 30s}\n");
            String active = lab.awaitStage(runId, "services");
            backUpShard(lab);
            LabFixture.waitUntil(
                    "the violation", () -> lab.client.getRun(runId).progress().provisionalViolation() != null);

            lab.killNode(LabFixture.AGENT);
            restoreShard(lab);
            ScratchDirectory.deleteIfExists(directory.resolve(active));
            for (String name : List.of(LabFixture.AGENT, "coordinator-0", "coordinator-1")) {
                lab.startNode(name);
            }
            lab.client.cancelRun(runId);

            Completion completion = lab.awaitRun(runId).completion();
            assertThat(completion.outcome()).as(completion.summary()).isEqualTo(Outcome.FAIL);
            lab.fetchVerifiedResults(runId);
            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1)
                            .readStdout())
                    .containsPattern(runId + " +red +evidence +fail");
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 0);
            for (String coordinator : LabFixture.COORDINATORS) {
                LabFixture.waitUntil(
                        "the deletion of the copy",
                        () -> Files.notExists(directory.resolve(coordinator + "/violations/" + runId)));
            }
        }
    }

    @Test
    void shouldSignNoSecondVerdictOfARunThatWasQueuedOnAClockThatIsAhead() throws Exception {
        Optional<Path> library = Libfaketime.findLibrary();
        assumeTrue(library.isPresent(), "libfaketime is not installed");
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 10s")) {
            lab.addSecondAgent();
            for (String name : List.of("witness-0", "witness-1", "witness-2", LabFixture.AGENT)) {
                lab.startNode(name);
            }
            lab.startNode(
                    "coordinator-0",
                    List.of(
                            "LD_PRELOAD=" + library.orElseThrow(),
                            "FAKETIME=+1h",
                            "FAKETIME_DONT_FAKE_MONOTONIC=1",
                            "FAKETIME_FORCE_MONOTONIC_FIX=0",
                            "NO_FAKE_STAT=1"));
            String runId = lab.submitVariant("unmodified");
            LabFixture.waitUntil(
                    "stage services",
                    () -> lab.getNode("coordinator-0").readStderr().contains("is in stage services"));
            backUpShard(lab);
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            lab.killNode(LabFixture.AGENT);
            lab.killNode("coordinator-0");
            restoreShard(lab, LabFixture.WITNESSES);

            lab.startNode(LabFixture.SECOND_AGENT);
            lab.startNode("coordinator-1");

            LabFixture.waitUntil("the end of the judgment", () -> {
                RunStatus run = lab.client.getRun(runId);
                return run.state() != RunState.RUNNING
                        || String.valueOf(run.problem()).contains("last restart");
            });
            assertThat(lab.client.getRun(runId).state()).isEqualTo(RunState.RUNNING);
        }
    }

    @Test
    void shouldShowAFinishedRunOnlyOnceANodeHoldsThatReceipt() throws Exception {
        try (LabFixture lab = new LabFixture(directory);
                LabClient client = new LabClient(lab.loadClientConfig("red"), Duration.ZERO)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "services");
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            assertReceiptExists(runId + ".finished");
            LabFixture.COORDINATORS.forEach(lab::killNode);
            lab.killNode(LabFixture.AGENT);
            // As if the coordinator had been killed before the copy. The directory makes every write of a receipt fail.
            Path receipts = directory.resolve("coordinator-0/receipts");
            ScratchDirectory.deleteIfExists(receipts);
            Files.createDirectories(receipts.resolve("pending"));
            lab.startNode("coordinator-0");
            lab.client.getLab();

            assertThatThrownBy(() -> client.getRun(runId)).isInstanceOf(IOException.class);

            Files.delete(receipts.resolve("pending"));
            assertThat(lab.client.getRun(runId).state()).isEqualTo(RunState.FINISHED);
            assertThat(receipts.resolve(runId + ".finished")).exists();
        }
    }

    @Test
    void shouldSignNoSecondVerdictWhileEveryNodeWithTheReceiptIsDown() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 10s")) {
            lab.startNodes();
            lab.killNode("coordinator-1");
            String runId = lab.submitVariant("unmodified");
            LabFixture.waitUntil(
                    "stage hosts",
                    () -> lab.getNode("coordinator-0").readStderr().contains("is in stage hosts"));
            backUpShard(lab);
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);

            lab.killNode(LabFixture.AGENT);
            restoreShard(lab);
            lab.startNode("coordinator-1");

            awaitRefusedPublication(lab, runId);
            lab.startNode(LabFixture.AGENT);
            LabFixture.waitUntil(
                    "detection of the rollback", () -> lab.client.getLab().problem() != null);
        }
    }

    @Test
    void shouldSignNoVerdictWhoseReceiptOnlyOneOfTwoCoordinatorsWouldHold() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 10s")) {
            lab.startNodes();
            lab.killNode("coordinator-1");
            String runId = lab.submitVariant("unmodified");
            LabFixture.waitUntil(
                    "stage hosts",
                    () -> lab.getNode("coordinator-0").readStderr().contains("is in stage hosts"));
            backUpShard(lab);
            lab.killNode(LabFixture.AGENT);
            lab.client.cancelRun(runId);

            awaitRefusedPublication(lab, runId);

            lab.startNode(LabFixture.AGENT);
            LabFixture.waitUntil("the verdict", () -> lab.client.getRun(runId).completion() != null);
        }
    }

    @Test
    void shouldReportTheEvidenceThatARestoreOfTheSecondShardLoses() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.addSecondShard();
            lab.startNodes();
            for (String witness : LabFixture.SECOND_SHARD) {
                lab.startNode(witness);
            }
            String runId = lab.submitVariant("unmodified");
            // The backup has the beginning of each stream.
            lab.awaitStage(runId, "races");
            backUpShard(lab, LabFixture.SECOND_SHARD);
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            awaitReplication(lab);
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 0);

            restoreShard(lab, LabFixture.SECOND_SHARD);
            lab.killNode("witness-5");
            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 3)
                            .readStderr())
                    .contains("cannot check the evidence of run " + runId);
            lab.startNode("witness-5");
            LabFixture.SECOND_SHARD.forEach(lab::awaitRecovery);

            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1)
                            .readStdout())
                    .containsPattern(runId + " +red +evidence");
            LabFixture.waitUntil(
                    "the alert",
                    () -> lab.requestInternal(lab.client.getLab().coordinator(), "/metrics")
                            .contains("effectcert_archives_under_replicated 1.0"));
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);
            awaitReplication(lab);
            assertThat(lab.client.getRun(runId).completion().warnings().getFirst())
                    .contains("witness shard");
            assertThatThrownBy(() -> lab.fetchVerifiedResults(runId)).hasMessageContaining("was lost");
            CommandProcess.runCommand(
                    directory, "fetch " + runId + " --output partial --lab credentials/clients/red.yaml", 64);
            assertThat(directory.resolve("partial/certificate.json")).exists();

            awaitWitnessHealth(lab, "witness-5", true);
            lab.killNode("witness-5");
            awaitWitnessHealth(lab, "witness-5", false);
            CommandProcess.runCommand(directory, PURGE + "partial", 3);
            lab.startNode("witness-5");
            awaitWitnessHealth(lab, "witness-5", true);
            CommandProcess.runCommand(directory, PURGE + "partial", 0);
            assertThat(lab.client.getRun(runId).evidencePurged()).isTrue();
        }
    }

    @Test
    void shouldStoreReceiptsBeforeAcknowledgingAndRepeatALostPurge() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            assertReceiptExists(runId + ".queued");
            lab.awaitStage(runId, "controls");
            lab.client.cancelRun(runId);
            assertReceiptExists(runId + ".cancelled");
            lab.awaitRun(runId);
            Path output = lab.fetchVerifiedResults(runId);
            assertThat(output.resolve("logs")).isNotEmptyDirectory();
            Files.move(output.resolve("evidence"), directory.resolve("moved"));
            CommandProcess.runCommand(directory, PURGE + output, 1);
            CommandProcess.runCommand(directory, PURGE + runId, 64);
            Files.move(directory.resolve("moved"), output.resolve("evidence"));
            awaitReplication(lab);
            backUpShard(lab);
            CommandProcess.runCommand(directory, "lab purge " + output + " --lab credentials/clients/admin.yaml", 0);

            restoreShard(lab);
            lab.startNode("coordinator-0");
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);

            Path purged = Files.createDirectory(directory.resolve("purged"));
            lab.client.fetchResults(lab.client.getRun(runId), purged);
            assertThat(purged.resolve("verdict.json")).hasSameBinaryContentAs(output.resolve("verdict.json"));
            assertThat(purged.resolve("logs")).doesNotExist();
        }
    }

    @Test
    void shouldReportTheEvidenceOfAShardThatIsRemovedFromTheConfig() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            String oneShardConfig = Files.readString(directory.resolve("lab.yaml"));
            lab.addSecondShard();
            lab.startNodes();
            for (String witness : LabFixture.SECOND_SHARD) {
                lab.startNode(witness);
            }
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "races");
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            awaitReplication(lab);

            LabFixture.COORDINATORS.forEach(lab::killNode);
            Files.writeString(directory.resolve("lab.yaml"), oneShardConfig);
            lab.startNode("coordinator-0");

            assertThat(CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 1)
                            .readStdout())
                    .containsPattern(runId + " +red +evidence");
            LabFixture.waitUntil(
                    "the alert",
                    () -> lab.requestInternal("coordinator-0", "/metrics")
                            .contains("effectcert_archives_under_replicated 1.0"));
            assertThatThrownBy(() -> lab.fetchVerifiedResults(runId)).hasMessageContaining("has only 1");
        }
    }

    @Test
    void shouldJudgeARunWhoseWitnessesHaveMovedAndLostItsSchedule() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "races");
            LabFixture.COORDINATORS.forEach(lab::killNode);
            lab.killNode(LabFixture.AGENT);
            for (String witness : LabFixture.WITNESSES) {
                lab.killNode(witness);
                ScratchDirectory.deleteIfExists(directory.resolve(witness, "archives"));
                lab.deleteCertificate(witness);
            }
            lab.editConfig("(witness-., address: \"127.0.0).1", "$1.2");
            lab.startNodes();
            // The build is lost too, so each further attempt would wait for it.
            lab.client.cancelRun(runId);

            LabFixture.waitUntil("the verdict", () -> lab.client.getRun(runId).completion() != null);
            Verdict verdict = Verdict.decodeJson(
                    Files.readAllBytes(lab.fetchVerifiedResults(runId).resolve("verdict.json")));
            assertThat(verdict.counts().effects()).isPositive();
        }
    }

    @Test
    void shouldFetchAndPurgeTheEvidenceOfARunWhoseReportsWereLost() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.startNodes();
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "services");
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            awaitReplication(lab);
            lab.client.downloadReports(runId, directory.resolve("reports.zip"));
            String digest = Sha256.digestBytes(Files.readAllBytes(directory.resolve("reports.zip")));
            LabFixture.COORDINATORS.forEach(lab::killNode);
            for (String witness : LabFixture.WITNESSES) {
                Files.delete(directory.resolve(witness, "archives", digest));
            }
            lab.startNode("coordinator-0");
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);

            CommandProcess.runCommand(
                    directory, "fetch " + runId + " --output partial --lab credentials/clients/red.yaml", 64);

            Path stream = directory.resolve("partial/evidence/task-0/agent0-lane0-shard0.stream");
            assertThat(stream).exists();
            CommandProcess.runCommand(directory, PURGE + runId, 64);
            Files.move(stream, directory.resolve("moved"));
            CommandProcess.runCommand(directory, PURGE + "partial", 1);
            assertThat(lab.client.getRun(runId).evidencePurged()).isFalse();
            Files.move(directory.resolve("moved"), stream);
            CommandProcess.runCommand(directory, PURGE + "partial", 0);
            assertThat(lab.client.getRun(runId).evidencePurged()).isTrue();
        }
    }

    @Test
    void shouldUseANewerDiskAlthoughASubmissionWasPendingDuringTheRestore() throws Exception {
        try (LabFixture lab = new LabFixture(directory, "outageTimeout: 5m", Duration.ofSeconds(10));
                LabClient client = new LabClient(lab.loadClientConfig("red"), LabFixture.TIMEOUT)) {
            lab.startNodes();
            Build build =
                    client.uploadBuild(CommandProcess.LAUNCHER.resolveSibling("engines/variants/unmodified.yaml"));
            awaitReplication(lab);
            backUpShard(lab);
            String runId = lab.submitVariant("unmodified");
            lab.awaitStage(runId, "services");
            lab.client.cancelRun(runId);
            Completion completion = lab.awaitRun(runId).completion();
            awaitReplication(lab);
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 0);
            LabFixture.WITNESSES.forEach(lab::killNode);
            FutureTask<RunStatus> submission =
                    new FutureTask<>(() -> client.submitRun(new RunRequest(build.buildId(), "quick", null, 8L, "key")));
            Thread.startVirtualThread(submission);
            PathUtils.copyDirectory(directory.resolve("witness-0"), directory.resolve("newer"));

            restoreShard(lab, LabFixture.WITNESSES);
            assertThatThrownBy(submission::get).hasMessageContaining("lab recover");

            LabFixture.COORDINATORS.forEach(lab::killNode);
            LabFixture.WITNESSES.forEach(lab::killNode);
            ScratchDirectory.deleteIfExists(directory.resolve("witness-0"));
            Files.move(directory.resolve("newer"), directory.resolve("witness-0"));
            for (String name : List.of("witness-0", "witness-1", "witness-2", "coordinator-0")) {
                lab.startNode(name);
            }
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml", 0);
            assertThat(lab.client.getRun(runId).completion()).isEqualTo(completion);
        }
    }

    /** The record of the deletion was only on the restored disks. */
    @Test
    void shouldDeletePurgedStreamsThatARestoreOfTheSecondShardBringsBack() throws Exception {
        try (LabFixture lab = new LabFixture(directory)) {
            lab.addSecondShard();
            lab.startNodes();
            for (String witness : LabFixture.SECOND_SHARD) {
                lab.startNode(witness);
            }
            String runId = lab.submitVariant("unmodified");
            // The canaries of the controls have reached every shard by then.
            lab.awaitStage(runId, "races");
            lab.client.cancelRun(runId);
            lab.awaitRun(runId);
            backUpShard(lab, LabFixture.SECOND_SHARD);
            assertThat(countReplicasWithStreams()).isGreaterThan(1);
            CommandProcess.runCommand(directory, PURGE + lab.fetchVerifiedResults(runId), 0);

            restoreShard(lab, LabFixture.SECOND_SHARD);
            LabFixture.SECOND_SHARD.forEach(lab::awaitRecovery);
            CommandProcess.runCommand(directory, RECOVER + "admin.yaml --accept-loss", 0);

            // The deletion returns once a majority has stored it.
            assertThat(countReplicasWithStreams()).isLessThan(2);
            LabFixture.waitUntil("the deletion on the third replica", () -> countReplicasWithStreams() == 0);
        }
    }

    private long countReplicasWithStreams() {
        return LabFixture.SECOND_SHARD.stream()
                .filter(witness ->
                        containsStream(directory.resolve(witness, "evidence").toFile()))
                .count();
    }

    /** Unlike {@link Files#walk}, this tolerates a concurrent deletion. */
    private static boolean containsStream(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.getName().endsWith(".stream")
                : Stream.of(children).anyMatch(LabRollbackTest::containsStream);
    }

    private static void awaitWitnessHealth(LabFixture lab, String name, boolean isHealthy) {
        LabFixture.waitUntil(
                "the health of " + name,
                () -> lab.client.getLab().nodes().stream()
                        .anyMatch(node -> node.name().equals(name) && node.healthy() == isHealthy));
    }

    private void assertReceiptExists(String name) {
        assertThat(LabFixture.COORDINATORS)
                .as("holders of " + name)
                .anyMatch(node -> Files.exists(directory.resolve(node, "receipts", name)));
    }

    private static void awaitRefusedPublication(LabFixture lab, String runId) throws Exception {
        LabFixture.waitUntil("the end of the judgment", () -> {
            RunStatus run = lab.client.getRun(runId);
            return run.completion() != null || String.valueOf(run.problem()).contains("needs receipts");
        });
        assertThat(lab.client.getRun(runId).completion()).isNull();
    }

    private static void awaitReplication(LabFixture lab) throws Exception {
        String coordinator = lab.client.getLab().coordinator();
        LabFixture.waitUntil(
                "three copies of each archive",
                () -> lab.requestInternal(coordinator, "/metrics")
                        .contains("effectcert_archives_under_replicated 0.0"));
    }

    private void backUpShard(LabFixture lab) throws Exception {
        backUpShard(lab, LabFixture.WITNESSES);
    }

    private void backUpShard(LabFixture lab, List<String> witnesses) throws Exception {
        for (String witness : witnesses) {
            lab.signalNode("STOP", witness);
            PathUtils.copyDirectory(directory.resolve(witness), directory.resolve(witness + ".backup"));
            lab.signalNode("CONT", witness);
        }
    }

    /** Leaves the coordinators stopped. */
    private void restoreShard(LabFixture lab) throws IOException {
        LabFixture.COORDINATORS.forEach(lab::killNode);
        restoreShard(lab, LabFixture.WITNESSES);
    }

    private void restoreShard(LabFixture lab, List<String> witnesses) throws IOException {
        witnesses.forEach(lab::killNode);
        for (String witness : witnesses) {
            ScratchDirectory.deleteIfExists(directory.resolve(witness));
            Files.move(directory.resolve(witness + ".backup"), directory.resolve(witness));
            lab.startNode(witness);
        }
    }
}
