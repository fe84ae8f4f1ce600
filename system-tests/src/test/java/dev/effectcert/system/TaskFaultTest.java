package dev.effectcert.system;

import static dev.effectcert.system.CoordinatorTakeoverTest.EXPERIMENT_PROFILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.coordinator.task.WorkResult;
import dev.effectcert.protocol.Json;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The loss of an agent changes no outcome, and repeats only the tasks that it had not sealed. */
@Tag("long")
class TaskFaultTest {
    private static final String SEAL_ORDER = "\"goal\":" + Json.MAPPER.valueToTree(TaskOrder.Goal.SEAL);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldRepeatATaskWhoseAgentIsLostAfterTheDecisionToSeal() throws Exception {
        try (DaemonLab lab = new DaemonLab(directory)) {
            lab.killSecondAgentAt(SEAL_ORDER);

            assertPassAfterLoss(lab, lab.createRegistration(EXPERIMENT_PROFILE), _ -> {});
        }
        CommandProcess.runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    @Test
    void shouldPassWithoutAgentThatIsLostBeforeItsFirstTask() throws Exception {
        try (DaemonLab lab = new DaemonLab(directory)) {
            lab.signalSecondAgent("KILL");

            Verdict verdict = executeRun(lab, lab.createRegistration(EXPERIMENT_PROFILE), _ -> {});

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(verdict.counts().experiments()).isGreaterThan(5);
        }
    }

    @Test
    void shouldRepeatMainWorkWhoseMemberRestartsDuringTheLoad() throws Exception {
        AtomicBoolean isRestarted = new AtomicBoolean();
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(DaemonLab.QUICK_PROFILE);

            assertPassAfterLoss(lab, run, progress -> {
                if (progress.stage().equals("load") && !isRestarted.getAndSet(true)) {
                    lab.restartSecondAgent();
                }
            });

            assertThat(lab.listTasks(run))
                    .filteredOn(TaskRecord::hasMainWork)
                    .extracting(TaskRecord::hasCompleteSeal)
                    .containsExactly(false, true);
        }
    }

    /** The first agent's hosts take over the steps that were in flight on the second, whose exits have no record. */
    @Test
    void shouldPassAnEngineThatRepeatsTheStepsOfALostMember() throws Exception {
        Path manifest = CommandProcess.LAUNCHER.resolveSibling("engines/variants/effectively-once.yaml");
        AtomicBoolean isRestarted = new AtomicBoolean();
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run =
                    lab.createRegistration("run-1", manifest, TestProfiles.readFewScenarios() + DaemonLab.NARROW_RACES);
            RunFiles files = lab.createFiles(
                    manifest.toString(), manifest.getParent(), Files.createDirectory(directory.resolve("out")));
            Consumer<RunProgress> listener = progress -> {
                if (progress.stage().equals("load")
                        && progress.counts().effects()
                                > run.description().profile().steps() / 3
                        && !isRestarted.getAndSet(true)) {
                    lab.restartSecondAgent();
                }
            };
            try (RunExecution execution = lab.createExecution(lab.acquireCoordinator(), run, files, listener)) {
                Verdict verdict = execution.executeRun().verdict();

                assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
                assertThat(verdict.coverage().tasks().discarded()).isPositive();
            }
        }
    }

    @Test
    void shouldFailEndlessRedeliveryAlthoughAnAgentIsLostAtTheSeal() throws Exception {
        Path manifest = CommandProcess.LAUNCHER.resolveSibling("engines/variants/endless-redelivery.yaml");
        try (DaemonLab lab = new DaemonLab(directory)) {
            lab.killSecondAgentAt(SEAL_ORDER);
            RunRegistration run = lab.createRegistration("run-1", manifest, EXPERIMENT_PROFILE);
            try (RunExecution execution = lab.createExecution(lab.acquireCoordinator(), run, manifest)) {
                RunResult result = execution.executeRun();

                assertThat(result.abortCause()).isNull();
                assertThat(result.verdict().outcome())
                        .as(result.verdict().summary())
                        .isEqualTo(Outcome.FAIL);
                assertThat(lab.listTasks(run)).anyMatch(task -> !task.hasCompleteSeal());
            }
        }
    }

    @Test
    void shouldPassAlthoughTheDiskOfAnAgentHangs() throws Exception {
        AtomicBoolean isBlocked = new AtomicBoolean();
        try (DaemonLab lab = new DaemonLab(directory)) {
            assertPassAfterLoss(lab, lab.createRegistration(EXPERIMENT_PROFILE), progress -> {
                if (progress.stage().equals("controls") && !isBlocked.getAndSet(true)) {
                    Uncheck.run(this::blockDiskProbe);
                }
            });
        }
    }

    @Test
    void shouldPassAlthoughAnAgentWasPausedBetweenTwoCoordinators() throws Exception {
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(EXPERIMENT_PROFILE);
            CoordinatorTakeoverTest.crashInStage(lab, run, Files.createDirectory(directory.resolve("first")), "load");
            lab.signalSecondAgent("STOP");
            assertThat(lab.listTasks(run))
                    .as("the tasks that the pause hits")
                    .anyMatch(task -> task.holdsLease() && lab.isOnSecondAgent(task));
            Thread.sleep(run.description().profile().windows().barrierTimeout().multipliedBy(2));
            lab.signalSecondAgent("CONT");

            Verdict verdict = executeRun(lab, run, _ -> {});

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
        }
    }

    private void assertPassAfterLoss(DaemonLab lab, RunRegistration run, Consumer<RunProgress> listener)
            throws Exception {
        Verdict verdict = executeRun(lab, run, listener);

        assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
        assertThat(lab.listTasks(run))
                .filteredOn(task -> !task.hasCompleteSeal() || task.failure() != null)
                .isNotEmpty()
                .allMatch(lab::isOnSecondAgent);
        assertThat(lab.listTasks(run).stream()
                        .filter(TaskRecord::hasCompleteSeal)
                        .flatMap(task -> task.attempts().stream())
                        .filter(attempt -> attempt.result() == WorkResult.PASSED
                                && !attempt.report().needsRetry())
                        .map(TaskRecord.Attempt::item))
                .as("the items that sealed tasks have passed")
                .doesNotHaveDuplicates();
    }

    private Verdict executeRun(DaemonLab lab, RunRegistration run, Consumer<RunProgress> listener) throws Exception {
        try (RunExecution execution = lab.takeOverRun(run, Files.createDirectory(directory.resolve("out")), listener)) {
            return execution.executeRun().verdict();
        }
    }

    /** A write to a FIFO blocks until it has a reader. */
    private void blockDiskProbe() throws IOException {
        Process process = new ProcessBuilder(
                        "sh", "-c", "mkfifo fifo && mv fifo \"$(find a1 -mindepth 2 -name disk-probe | head -n 1)\"")
                .directory(directory.toFile())
                .start();
        assertThat(process.onExit().join().exitValue()).isZero();
    }
}
