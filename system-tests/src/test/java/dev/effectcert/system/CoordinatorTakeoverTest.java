package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.coordinator.CrashCounter;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.coordinator.StaleEpochException;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

@Tag("long")
class CoordinatorTakeoverTest {
    static final List<String> STAGES = List.of(
            "services", "hosts", "controls", "races", "scenarios", "load", "healing", "quiet", "judging", "publishing");

    static final String EXPERIMENT_PROFILE =
            "{extends: quick, steps: 1500, experiments: {enabled: true, pairsPerFault: 0, samplePercent: 1}}";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldPublishOneVerdictWhenCoordinatorChangesInEveryStage() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(DaemonLab.QUICK_PROFILE);
            RunExecution deposed = lab.takeOverRun(run, output, _ -> {});
            for (String stage : STAGES) {
                crashInStage(lab, run, output, stage);
            }
            crashInStage(lab, run, output, "reporting");

            List<RunProgress> reports = new ArrayList<>();
            Verdict verdict =
                    lab.takeOverRun(run, output, reports::add).executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(reports).extracting(RunProgress::outcome).containsExactly(Outcome.PASS);
            assertThat(verdict.counts().effects())
                    .isEqualTo(verdict.counts().steps())
                    .isGreaterThan(run.description().profile().steps());
            assertThatThrownBy(deposed::executeRun).isInstanceOf(StaleEpochException.class);
            assertThat(lab.takeOverRun(run, output, _ -> {}).executeRun().verdict())
                    .isEqualTo(verdict);
        }
    }

    /** Only a profile with experiments has this stage. Its load is so short that they outlast it by far. */
    @Test
    void shouldPublishOneVerdictWhenCoordinatorChangesDuringExperiments() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration(EXPERIMENT_PROFILE);
            for (String stage : List.of("races", "experiments", "experiments", "quiet")) {
                crashInStage(lab, run, output, stage);
            }

            Verdict verdict = lab.takeOverRun(run, output, _ -> {}).executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(verdict.counts().experiments()).isGreaterThan(5);
        }
    }

    @Test
    void shouldNotPassRunThatIsCancelledAfterItsSeal() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            crashInStage(lab, run, output, "publishing");
            RunExecution successor = lab.takeOverRun(run, output, _ -> {});
            successor.cancelRun();

            Verdict verdict = successor.executeRun().verdict();

            assertThat(verdict.outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(verdict.summary()).contains("cancelled");
            assertThat(verdict.counts().effects()).isEqualTo(verdict.counts().steps());
            assertThat(verdict.coverage().scenarios()).isNotEmpty();
        }
        CommandProcess.runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    @Test
    void shouldLeaveEngineRunningForSuccessorAfterRegistryTimeout() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            crashInStage(lab, run, output, "races");

            RunResult unpublished = lab.executeWithoutRegistry(run, Files.createDirectory(directory.resolve("lost")));

            assertThat(unpublished.isPublished()).isFalse();
            Verdict verdict = lab.takeOverRun(run, output, _ -> {}).executeRun().verdict();
            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
        }
    }

    @Test
    void shouldSignPlainReportOnceRenderingHasEndedThreeCoordinators() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            lab.takeOverRun(run, output, _ -> {}).executeRun();
            assertThat(output.resolve("report.html")).content().contains("class=\"chart\"");
            CrashCounter counter = new CrashCounter(
                    lab.acquireContext(),
                    CrashCounter.Task.REPORT,
                    run.description().runId());
            for (int crash = 0; crash < CrashCounter.LIMIT; crash++) {
                assertThat(counter.beginAttempt()).isTrue();
            }

            Verdict verdict = lab.takeOverRun(run, output, _ -> {}).executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
            assertThat(output.resolve("report.html")).content().doesNotContain("class=\"chart\"");
        }
        CommandProcess.runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    @Test
    void shouldKeepCancellationAcrossTakeover() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            crashInStage(lab, run, output, "services");
            RunExecution cancelled = lab.takeOverRun(run, output, createCrashingListener("aborting"));
            cancelled.cancelRun();
            assertThatThrownBy(cancelled::executeRun).hasMessage("crash in aborting");

            RunResult result = lab.takeOverRun(run, output, _ -> {}).executeRun();

            assertThat(result.isPublished()).isTrue();
            assertThat(result.abortCause()).isEqualTo("the run was cancelled");
            assertThat(result.verdict().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
        }
    }

    @Test
    void shouldGiveUpOnEvidenceThatEndsThreeSuccessorsInARow() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            RunExecution cancelled = lab.takeOverRun(run, output, createCrashingListener("judging"));
            cancelled.cancelRun();
            assertThatThrownBy(cancelled::executeRun).hasMessage("crash in judging");
            crashInJudge(lab, run, output, 2);
            // A finished judgment resets the count.
            crashInStage(lab, run, output, "publishing");
            crashInJudge(lab, run, output, 3);

            RunResult result = lab.takeOverRun(run, output, _ -> {}).executeRun();

            assertThat(result.isPublished()).isTrue();
            assertThat(result.verdict().outcome()).isEqualTo(Outcome.RUNNER_BLOCKED);
            assertThat(result.verdict().requirements()).isNotEmpty().allMatch(row -> row.reason() == Reason.NOT_JUDGED);
        }
    }

    @Test
    void shouldPassAlthoughThreeCoordinatorsAreLostWhileJudging() throws Exception {
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            crashInStage(lab, run, output, "publishing");
            for (int attempt = 0; attempt < CrashCounter.LIMIT; attempt++) {
                // Like a killed coordinator, a deposed one writes nothing more.
                try (RunExecution execution =
                        lab.takeOverRun(run, output, createJudgeListener(_ -> lab.acquireContext()))) {
                    assertThatThrownBy(execution::executeRun).isInstanceOf(StaleEpochException.class);
                }
            }

            Verdict verdict = lab.takeOverRun(run, output, _ -> {}).executeRun().verdict();

            assertThat(verdict.outcome()).as(verdict.summary()).isEqualTo(Outcome.PASS);
        }
    }

    @Test
    void shouldPublishRunnerBlockedIfALocalRunExceedsTheHeap() throws Exception {
        Error heapLimit = (Error) ReflectionSupport.newInstance(
                Class.forName("dev.effectcert.coordinator.HeapLimitedEvidence$HeapLimitError"));
        Path output = Files.createDirectory(directory.resolve("out"));
        try (DaemonLab lab = new DaemonLab(directory)) {
            RunRegistration run = lab.createRegistration();
            RunExecution cancelled = lab.takeOverRun(run, output, createCrashingListener("judging"));
            cancelled.cancelRun();
            assertThatThrownBy(cancelled::executeRun).hasMessage("crash in judging");

            AtomicInteger reportCount = new AtomicInteger();
            RunResult result = lab.takeOverRun(run, output, progress -> {
                        // The first report precedes the export. The heap is too small for every attempt of the judge.
                        if (progress.stage().equals("judging") && reportCount.incrementAndGet() >= 2) {
                            throw heapLimit;
                        }
                    })
                    .executeRun();

            assertThat(result.isPublished()).isTrue();
            assertThat(result.verdict().requirements()).isNotEmpty().allMatch(row -> row.reason() == Reason.NOT_JUDGED);
        }
        CommandProcess.runCommand(directory, "verify out --allow-unauthenticated", 0);
    }

    /** A successor reports its progress before the export, and again when its judge starts. */
    private static Consumer<RunProgress> createJudgeListener(Consumer<RunProgress> listener) {
        AtomicInteger reportCount = new AtomicInteger();
        return progress -> {
            if (reportCount.incrementAndGet() == 2) {
                listener.accept(progress);
            }
        };
    }

    private static void crashInJudge(DaemonLab lab, RunRegistration run, Path output, int successorCount) {
        for (int successor = 0; successor < successorCount; successor++) {
            try (RunExecution execution =
                    lab.takeOverRun(run, output, createJudgeListener(createCrashingListener("judging")))) {
                assertThatThrownBy(execution::executeRun).hasMessage("crash in judging");
            }
        }
    }

    static void crashInStage(DaemonLab lab, RunRegistration run, Path output, String stage) {
        try (RunExecution execution = lab.takeOverRun(run, output, createCrashingListener(stage))) {
            assertThatThrownBy(execution::executeRun).hasMessage("crash in " + stage);
        }
    }

    private static Consumer<RunProgress> createCrashingListener(String stage) {
        return progress -> {
            if (progress.stage().equals(stage)) {
                throw new IllegalStateException("crash in " + stage);
            }
        };
    }
}
