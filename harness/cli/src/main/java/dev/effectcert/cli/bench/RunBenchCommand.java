package dev.effectcert.cli.bench;

import dev.effectcert.bench.BenchmarkException;
import dev.effectcert.bench.LoadPhaseRate;
import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.cli.local.LabSize;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.cli.terminal.ProgressPrinter;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.report.SigningKey;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(name = "run", description = "Times a run of the reference engine, and checks its verdict and counts.")
final class RunBenchCommand implements Callable<Integer> {
    /** {@code effectsPerSecond} is the rate of the load phase, and {@code harnessMs} omits the quiet window. */
    record Result(
            long effectsPerSecond,
            long harnessMs,
            long totalMs,
            long quietWindowMs,
            String profile,
            long seed,
            Verdict.Counts counts) {}

    @ParentCommand
    BenchCommand parent = new BenchCommand();

    @Option(
            names = "--profile",
            paramLabel = "PROFILE",
            description = "certification (the default), thorough, quick, or the path of a profile file.")
    String profile = Profiles.CERTIFICATION;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the plan. Default: random.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Mixin
    WorkDirectoryOption workDirectory = new WorkDirectoryOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        PlanOptions options = PlanOptions.of(EngineLocator.REFERENCE, profile, seed);
        Plan plan = options.createPlan();
        parent.printResult(workDirectory.runTask(directory -> measureRun(options, plan, directory)));
        return ExitCodes.PASS;
    }

    private static Result measureRun(PlanOptions options, Plan plan, Path directory)
            throws IOException, InterruptedException {
        LabSize size = LabSize.chooseSize(plan, Runtime.getRuntime().availableProcessors(), null, null);
        LocalRun run = new LocalRun(RunIds.generateId(), options, plan, size, directory);
        RunResult result;
        try (ProgressPrinter printer = ProgressPrinter.createForStandardError(
                plan.getProfile().hosts(), plan.getProfile().steps())) {
            result = run.executeRun(SigningKey.generate(), printer);
        }
        Verdict verdict = result.verdict();
        // The verdict also counts the steps of the closing workflows that ran.
        long expectedEffectCount =
                Math.max(plan.getProfile().steps(), verdict.counts().steps());
        if (verdict.outcome() != Outcome.PASS || verdict.counts().effects() != expectedEffectCount) {
            throw new BenchmarkException("expected a pass with %d effects, but %s has %d effects and this verdict: %s"
                    .formatted(expectedEffectCount, directory, verdict.counts().effects(), result.describeVerdict()));
        }
        Verdict.RunTimings timings = verdict.timings();
        return new Result(
                LoadPhaseRate.measureRate(Bundle.open(directory.resolve("evidence"))
                        .findMainTask()
                        .orElseThrow()),
                timings.harnessMs(),
                timings.totalMs(),
                timings.quietWindowMs(),
                verdict.profile(),
                verdict.seed(),
                verdict.counts());
    }
}
