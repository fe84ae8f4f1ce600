package dev.effectcert.cli.selftest;

import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.cli.local.LabSize;
import dev.effectcert.cli.local.LocalCoordinator;
import dev.effectcert.cli.local.LocalLab;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.cli.replay.ExperimentReplay;
import dev.effectcert.cli.selftest.SelftestReport.Trial;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.report.SigningKey;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.file.PathUtils;

/** Runs each test case with each of {@code seeds}, and prints a line for every result. */
record TrialRunner(List<Long> seeds, Path outputDirectory, boolean keepsAllOutput, boolean failsFast) {
    private interface CaseExecutor {
        RunResult executeCase(TestCase testCase, long seed, Path directory) throws IOException, InterruptedException;
    }

    /** The replays share one lab, because starting its four JVMs costs several times the processor time of a replay. */
    List<Trial> runReplays(List<TestCase> cases, int parallelism) throws Exception {
        if (cases.isEmpty()) {
            return List.of();
        }
        Path labDirectory = Files.createDirectory(outputDirectory.resolve(OutputDirectories.LAB_DIRECTORY));
        Path logDirectory = Files.createDirectory(outputDirectory.resolve(RunExecution.LOG_DIRECTORY));
        // The agent's limit applies to the cells of all its runs.
        LabSize size = ExperimentReplay.LAB_SIZE.withMaxCellCount(parallelism);
        List<Trial> trials;
        try (LocalLab lab = new LocalLab(labDirectory, logDirectory, size);
                LocalCoordinator coordinator =
                        LocalCoordinator.startLab(lab, size.laneCount(), SigningKey.generate())) {
            trials = runTrials(
                    cases,
                    parallelism,
                    (testCase, seed, directory) -> new ExperimentReplay(
                                    testCase.engine(), testCase.upgradeFrom(), Profiles.load(testCase.profile()), seed)
                            .createRun(Objects.requireNonNull(testCase.replay()), testCase.batch(), directory)
                            .executeRun(coordinator));
        }
        PathUtils.deleteDirectory(labDirectory);
        return trials;
    }

    List<Trial> runWholeRuns(List<TestCase> cases, int parallelism) throws Exception {
        return runTrials(cases, parallelism, this::executeWholeRun);
    }

    private RunResult executeWholeRun(TestCase testCase, long seed, Path directory)
            throws IOException, InterruptedException {
        PlanOptions options = PlanOptions.of(testCase.engine(), testCase.profile(), seed);
        options.setUpgradeFrom(testCase.upgradeFrom());
        Plan plan = options.createPlan();
        LabSize size = LabSize.chooseSize(plan, Runtime.getRuntime().availableProcessors(), null, null);
        LocalRun run = new LocalRun(RunIds.generateId(), options, plan, size, directory);
        return run.executeRun(SigningKey.generate(), progress -> {
            Finding violation = progress.provisionalViolation();
            if (failsFast && violation != null && testCase.expectation().isMetBy(violation)) {
                run.failFast(progress);
            }
        });
    }

    private List<Trial> runTrials(List<TestCase> cases, int parallelism, CaseExecutor caseExecutor) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(parallelism);
        try {
            List<Future<Trial>> futures = cases.stream()
                    .flatMap(testCase ->
                            seeds.stream().map(seed -> executor.submit(() -> runTrial(testCase, seed, caseExecutor))))
                    .toList();
            List<Trial> trials = new ArrayList<>();
            for (Future<Trial> future : futures) {
                trials.add(future.get());
            }
            return trials;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof Exception cause ? cause : e;
        } finally {
            executor.shutdownNow();
            executor.close();
        }
    }

    private Trial runTrial(TestCase testCase, long seed, CaseExecutor caseExecutor)
            throws IOException, InterruptedException {
        Path directory = outputDirectory.resolve(testCase.name() + "-seed-" + seed);
        RunResult result = caseExecutor.executeCase(testCase, seed, directory);
        Verdict verdict = result.verdict();

        boolean matches = testCase.expectation().matchesVerdict(verdict);
        boolean keepsOutput = keepsAllOutput || !matches;
        if (!keepsOutput) {
            PathUtils.deleteDirectory(directory);
        }
        Trial trial = new Trial(
                testCase.name(),
                testCase.expectation(),
                seed,
                verdict.outcome(),
                matches,
                result.describeVerdict(),
                verdict.timings().totalMs(),
                keepsOutput ? directory.toString() : null);
        System.err.println(trial.formatLine());
        return trial;
    }
}
