package dev.effectcert.cli.selftest;

import dev.effectcert.cli.ExitCodes;
import dev.effectcert.cli.Installation;
import dev.effectcert.cli.OutputDirectories;
import dev.effectcert.cli.PlanOptions;
import dev.effectcert.cli.local.LabSize;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.cli.replay.ExperimentReplay;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.report.SigningKey;
import dev.effectcert.supervisor.clock.Libfaketime;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "selftest",
        description = "Runs every test engine and compares its verdict with the expected one.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:every run gave the expected result", "1:a run did not", "3:internal error", "64:usage error"
        })
public final class SelftestCommand implements Callable<Integer> {
    private static final int HOSTS_PER_CORE = 2;

    @Option(
            names = "--variants",
            split = ",",
            paramLabel = "NAME",
            description = "The variants to run, or reference. Default: all.")
    List<String> variants = new ArrayList<>();

    @Option(names = "--seeds", paramLabel = "N", description = "The number of seeds for each engine. Default: 1.")
    int seedCount = 1;

    @Option(names = "--seed", paramLabel = "N", description = "The first of the consecutive seeds. Default: 1.")
    long firstSeed = 1;

    @Option(names = "--profile", paramLabel = "PROFILE", description = "As for run. Default: quick.")
    String profile = Profiles.QUICK;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "Concurrent runs. Default: as many as give two hosts a core.")
    @Nullable
    Integer requestedParallelism;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "A new or empty directory for the output of unexpected runs. Default: under runs/.")
    Path outputDirectory = OutputDirectories.DEFAULT_PARENT.resolve("selftest-" + RunIds.generateId());

    @Option(names = "--keep", description = "Keeps the output of expected runs too.")
    boolean keepsAllOutput;

    @Option(names = "--fail-fast", description = "Ends a run early once it shows its expected violation.")
    boolean failsFast;

    @Option(names = "--json", description = "Prints one JSON object instead of the matrix.")
    boolean printsJson;

    @Override
    public Integer call() throws Exception {
        int hostCapacity = Runtime.getRuntime().availableProcessors() * HOSTS_PER_CORE;
        int parallelism = Objects.requireNonNullElse(
                requestedParallelism,
                Math.max(1, hostCapacity / Profiles.load(profile).hosts()));
        FieldChecks checks = new FieldChecks("selftest");
        checks.requireRange("--seeds", seedCount, 1, 10_000);
        checks.requireRange("--parallel", parallelism, 1, 1_000);
        List<Expectation> expectations = selectExpectations();
        try (var _ = OutputDirectories.claimDirectory(outputDirectory)) {
            System.err.printf("Starting %s runs, at most %s at a time%n", expectations.size() * seedCount, parallelism);

            SelftestReport report = SelftestReport.fromTrials(runTrials(expectations, parallelism));
            String json = Json.MAPPER.valueToTree(report).toPrettyString() + "\n";
            Files.writeString(outputDirectory.resolve("selftest.json"), json);
            System.out.print(printsJson ? json : report.formatMatrix());
            return report.unexpectedCount() == 0 ? ExitCodes.PASS : ExitCodes.FAIL;
        }
    }

    private List<Expectation> selectExpectations() throws IOException {
        List<Expectation> expectations =
                Expectation.loadDirectory(getSelftestDirectory().resolve("expectations"));
        List<String> names = expectations.stream().map(Expectation::getName).toList();
        for (String variant : variants) {
            new FieldChecks("selftest")
                    .require(names.contains(variant), "--variants", "\"" + variant + "\" is not one of " + names);
        }
        return expectations.stream()
                .filter(expectation -> variants.isEmpty() || variants.contains(expectation.getName()))
                .filter(SelftestCommand::checkRunnable)
                .toList();
    }

    private static boolean checkRunnable(Expectation expectation) {
        boolean isRunnable = Libfaketime.findLibrary().isPresent()
                || loadExperiment(expectation)
                        .flatMap(Experiment::findClockAction)
                        .isEmpty();
        if (!isRunnable) {
            System.err.printf("Skipping %s, whose clock fault needs libfaketime%n", expectation.getName());
        }
        return isRunnable;
    }

    private static Optional<Experiment> loadExperiment(Expectation expectation) {
        return Optional.ofNullable(expectation.experiment())
                .map(getSelftestDirectory()::resolve)
                .map(file -> Json.decode(Uncheck.apply(Files::readAllBytes, file), Experiment.class));
    }

    private List<SelftestReport.Trial> runTrials(List<Expectation> expectations, int parallelism) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(parallelism);
        try {
            List<Future<SelftestReport.Trial>> futures = expectations.stream()
                    .flatMap(expectation -> IntStream.range(0, seedCount)
                            .mapToObj(index -> executor.submit(() -> runTrial(expectation, firstSeed + index))))
                    .toList();
            List<SelftestReport.Trial> trials = new ArrayList<>();
            for (Future<SelftestReport.Trial> future : futures) {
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

    private static Path getSelftestDirectory() {
        return Installation.getEnginesDirectory().resolve("variants/selftest");
    }

    private RunResult runEngine(Expectation expectation, long seed, Path directory)
            throws IOException, InterruptedException {
        PlanOptions options = PlanOptions.of(expectation.engine(), profile, seed);
        Plan plan = options.createPlan();
        Optional<Experiment> experiment = loadExperiment(expectation);
        if (experiment.isPresent() && plan.getProfile().findExperiments().isEmpty()) {
            return new ExperimentReplay(expectation.engine(), plan.getProfile(), seed)
                    .runExperiment(experiment.get(), directory);
        }
        LabSize size = LabSize.chooseSize(plan, Runtime.getRuntime().availableProcessors(), null, null);
        LocalRun run = new LocalRun(RunIds.generateId(), options, plan, size, directory);
        return run.executeRun(SigningKey.generate(), progress -> {
            Finding violation = progress.provisionalViolation();
            if (failsFast && violation != null && expectation.isMetBy(violation)) {
                run.failFast(progress);
            }
        });
    }

    private SelftestReport.Trial runTrial(Expectation expectation, long seed) throws IOException, InterruptedException {
        Path directory = outputDirectory.resolve(expectation.getName() + "-seed-" + seed);
        RunResult result = runEngine(expectation, seed, directory);
        Verdict verdict = result.verdict();

        boolean matches = expectation.matchesVerdict(verdict);
        boolean keepsOutput = keepsAllOutput || !matches;
        if (!keepsOutput) {
            PathUtils.deleteDirectory(directory);
        }
        SelftestReport.Trial trial = new SelftestReport.Trial(
                expectation,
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
