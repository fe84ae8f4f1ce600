package dev.effectcert.system;

import static dev.effectcert.system.CoordinatorTakeoverTest.EXPERIMENT_PROFILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class CellAgentFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPassWithoutAgentThatIsLostAfterTheDecisionToSeal() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory);
                RunExecution execution = lab.takeOverRun(
                        lab.killSecondAgentAt(lab.createRegistration(EXPERIMENT_PROFILE), "/commit-seal"),
                        output,
                        _ -> {})) {
            Verdict verdict = execution.executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(Bundle.open(output.resolve("evidence")).listCompleteSeals())
                    .extracting(seal -> seal.stream().agent())
                    .containsExactly(0);
        }
        CommandProcess.runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    @Test
    void shouldPassWithoutAgentThatIsLostBeforeTheAssignment() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory);
                RunExecution execution = lab.takeOverRun(lab.createRegistration(EXPERIMENT_PROFILE), output, _ -> {})) {
            lab.signalSecondAgent("KILL");

            Verdict verdict = execution.executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(verdict.counts().experiments()).isGreaterThan(5);
        }
    }

    @Test
    void shouldFailEndlessRedeliveryAlthoughTheAgentIsLostAtTheDrainDeadline() throws Exception {
        Path manifest = CommandProcess.LAUNCHER.resolveSibling("engines/variants/endless-redelivery.yaml");
        try (DaemonLab lab = new DaemonLab(directory);
                RunExecution execution = lab.createExecution(
                        lab.acquireContext(),
                        lab.killSecondAgentAt(
                                lab.createRegistration("run-1", manifest, EXPERIMENT_PROFILE), "drain-deadline"),
                        manifest)) {
            RunResult result = execution.executeRun();

            assertThat(result.abortCause()).isNull();
            assertThat(result.verdict().outcome())
                    .as(result.verdict().summary())
                    .isEqualTo(Outcome.FAIL);
            assertThat(Bundle.open(directory.resolve("out-run-1/evidence")).listCompleteSeals())
                    .extracting(seal -> seal.stream().agent())
                    .containsExactly(0);
        }
    }

    @Test
    void shouldPassWithoutAgentWhoseDiskHangs() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        AtomicBoolean isBlocked = new AtomicBoolean();
        List<String> stages = new CopyOnWriteArrayList<>();
        try (DaemonLab lab = new DaemonLab(directory);
                RunExecution execution =
                        lab.takeOverRun(lab.createRegistration(EXPERIMENT_PROFILE), output, progress -> {
                            stages.add(progress.stage());
                            if (progress.stage().equals("controls") && !isBlocked.getAndSet(true)) {
                                Uncheck.run(this::blockDiskProbe);
                            }
                        })) {
            Verdict verdict = execution.executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(stages.stream().dropWhile(stage -> !stage.equals("quiet")))
                    .as("a drop in the quiet phase repeats earlier stages")
                    .doesNotContain("healing", "experiments");
            assertThat(Bundle.open(output.resolve("evidence")).listCompleteSeals())
                    .extracting(seal -> seal.stream().agent())
                    .containsExactly(0);
        }
    }

    @Test
    void shouldDropAgentThatWasPausedBetweenTwoCoordinators() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(EXPERIMENT_PROFILE);
            CoordinatorTakeoverTest.crashInStage(lab, run, output, "controls");
            lab.signalSecondAgent("STOP");
            Thread.sleep(run.description().profile().windows().barrierTimeout().multipliedBy(2));
            lab.signalSecondAgent("CONT");

            Verdict verdict = lab.takeOverRun(run, output, _ -> {}).executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(Bundle.open(output.resolve("evidence")).listCompleteSeals())
                    .extracting(seal -> seal.stream().agent())
                    .containsExactly(0);
        }
    }

    /** A write to a FIFO blocks until it has a reader. */
    private void blockDiskProbe() throws IOException {
        Process process = new ProcessBuilder(
                        "sh", "-c", "mkfifo fifo && mv fifo \"$(find a1 -mindepth 2 -name disk-probe)\"")
                .directory(directory.toFile())
                .start();
        assertThat(process.onExit().join().exitValue()).isZero();
    }
}
