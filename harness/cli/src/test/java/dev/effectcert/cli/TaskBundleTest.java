package dev.effectcert.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.BundleWriter;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.stream.RecordCodec;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.EvidenceExport;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.judge.Judge;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The offline commands on a run whose first main task was lost after a duplicate, and whose second had none. */
class TaskBundleTest {
    private static final String UNAUTHENTICATED = "--allow-unauthenticated";
    private static final int LOST_TASK = 1;
    private static final int SECOND_TASK = 100_002;

    private final PrintStream originalStdout = System.out;
    private final ByteArrayOutputStream stdout = new ByteArrayOutputStream();

    @TempDir
    Path directory;

    @BeforeEach
    void writeOutput() throws IOException {
        Manifest manifest = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
        RunDescription run =
                new RunDescription("run", "test", "sha256:0", 1, manifest, Profiles.load(Profiles.QUICK), 1, 1, 1);
        BundleWriter writer = new BundleWriter(
                directory.resolve("evidence"), run, run.createPlan().encodeSchedule());
        Bundle second = writer.createTaskWriter(new RunDescription.Task(SECOND_TASK, true, false), 1)
                .writeClosed(Map.of(new StreamId(0, 0, 0), List.of(createAttempt(0, 3))));
        Bundle lost = writer.createTaskWriter(new RunDescription.Task(LOST_TASK, true, false), 1)
                .writeGenerated((chain, _, sink) -> {
                    for (int host = 0; host < 2; host++) {
                        sink.acceptBatch(
                                chain.createBatch(1, List.of(RecordCodec.encodeRecord(createAttempt(host, host)))));
                    }
                });
        RunOutput.writeFiles(
                directory,
                Judge.judgeEvidence(writer.writeTasks(List.of(second, lost))).encodeJson(),
                SigningKey.generate(),
                new RunCommands("engine.yaml", directory));
        System.setOut(new PrintStream(stdout, true, StandardCharsets.UTF_8));
    }

    @AfterEach
    void restoreStdout() {
        System.setOut(originalStdout);
    }

    @Test
    void shouldVerifyAndReportTheViolationOfTheLostTask() throws IOException {
        assertThat(runCommand(0, "verify", UNAUTHENTICATED)).contains("judge to the same verdict", "fail");
        assertThat(directory.resolve("report.html"))
                .content()
                .contains("The run had 2 tasks", "delivery-1")
                .doesNotContain("could not be drawn");
    }

    @Test
    void shouldExplainAFindingFromItsOwnTaskAndAStepFromTheLast() throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve("logs/task-1")).resolve("host-1.log"), "claimed step-5\n");

        assertThat(runCommand(0, "explain", "F1"))
                .contains("0:1 *", "logs/task-1/host-1.log: claimed step-5")
                .doesNotContain("delivery-3", "NOT VERIFIED");
        assertThat(runCommand(0, "explain", "5")).contains("delivery-3").doesNotContain("delivery-1");
    }

    @Test
    void shouldExportEachRecordWithItsTask() throws IOException {
        EvidenceExport.writeJsonLines(RunOutput.openEvidence(directory), stdout);

        assertThat(stdout.toString(StandardCharsets.UTF_8).lines())
                .map(line -> Json.MAPPER.readTree(line).get("task").asInt())
                .containsExactly(LOST_TASK, LOST_TASK, SECOND_TASK);
    }

    @Test
    void shouldNameWhatWasRemovedFromOrAddedToATask() throws IOException {
        Files.move(
                directory.resolve("evidence/task-1/agent0-lane0-shard0.stream"),
                directory.resolve("evidence/task-1/other"));
        assertThat(runCommand(3, "explain", "F1")).startsWith("NOT VERIFIED");
        assertThat(runCommand(1, "verify", UNAUTHENTICATED))
                .contains("task-1/agent0-lane0-shard0.stream is missing", "task-1/other is not part of the bundle");

        Files.move(directory.resolve("evidence/task-1"), directory.resolve("evidence/task-2"));
        assertThat(runCommand(1, "verify", UNAUTHENTICATED))
                .contains("task-1 is missing", "task-2 is not part of the bundle");
    }

    private static EvidenceRecord createAttempt(int sequence, int host) {
        return new EvidenceRecord(
                new RecordId(0, sequence),
                sequence,
                new Attempt(5, new Sender(host, 1), "step-5", "delivery-" + host, "execution-" + host, "P"));
    }

    private String runCommand(int expectedExitCode, String command, String argument) {
        stdout.reset();
        assertThat(Main.executeCommand(Main.createCommandLine(), command, directory.toString(), argument))
                .isEqualTo(expectedExitCode);
        return stdout.toString(StandardCharsets.UTF_8);
    }
}
