package dev.effectcert.cli.selftest;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.experiment.CellKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.supervisor.clock.Libfaketime;
import dev.effectcert.supervisor.engine.PowerLossProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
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

    @Option(
            names = "--suite",
            paramLabel = "DIR",
            description = "A directory whose expectations/*.yaml name other engines. Default: the variants.")
    @Nullable
    Path suiteDirectory;

    @Option(names = "--short", description = "Runs only the scenarios or the profile that each expectation names.")
    boolean isShort;

    @Option(
            names = "--batched",
            description =
                    "As --short, but each experiment runs in a batch. Leaves out the engines that no batch concerns.")
    boolean isBatched;

    @Option(names = "--seeds", paramLabel = "N", description = "The number of seeds for each engine. Default: 1.")
    int seedCount = 1;

    @Option(names = "--seed", paramLabel = "N", description = "The first of the consecutive seeds. Default: 1.")
    long firstSeed = 1;

    @Option(names = "--profile", paramLabel = "PROFILE", description = "As for run. Default: quick.")
    String profile = Profiles.QUICK;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            description = "Concurrent runs. Default: one replay, or two hosts of whole runs, for each core.")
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
        FieldChecks checks = new FieldChecks("selftest");
        checks.requireRange("--seeds", seedCount, 1, 10_000);
        checks.requireRange("--parallel", Objects.requireNonNullElse(requestedParallelism, 1), 1, 1_000);
        int coreCount = Runtime.getRuntime().availableProcessors();
        int replayParallelism = Objects.requireNonNullElse(requestedParallelism, coreCount);
        int runParallelism = Objects.requireNonNullElse(
                requestedParallelism,
                Math.max(1, coreCount * HOSTS_PER_CORE / Profiles.load(profile).hosts()));
        List<TestCase> cases = listCases();
        List<TestCase> replays =
                cases.stream().filter(testCase -> testCase.replay() != null).toList();
        List<TestCase> wholeRuns =
                cases.stream().filter(testCase -> testCase.replay() == null).toList();
        List<Long> seeds = LongStream.range(0, seedCount)
                .mapToObj(index -> firstSeed + index)
                .toList();
        try (var _ = OutputDirectories.claimDirectory(outputDirectory)) {
            System.err.printf(
                    "Starting %s replays, at most %s at a time, and then %s whole runs, at most %s at a time%n",
                    replays.size() * seedCount, replayParallelism, wholeRuns.size() * seedCount, runParallelism);
            TrialRunner runner = new TrialRunner(seeds, outputDirectory, keepsAllOutput, failsFast);
            List<SelftestReport.Trial> trials = new ArrayList<>(runner.runReplays(replays, replayParallelism));
            trials.addAll(runner.runWholeRuns(wholeRuns, runParallelism));

            SelftestReport report = SelftestReport.fromTrials(trials);
            String json = Json.MAPPER.valueToTree(report).toPrettyString() + "\n";
            Files.writeString(outputDirectory.resolve("selftest.json"), json);
            System.out.print(printsJson ? json : report.formatMatrix());
            return report.unexpectedCount() == 0 ? ExitCodes.PASS : ExitCodes.FAIL;
        }
    }

    private List<TestCase> listCases() throws IOException {
        Suite suite = new Suite(Objects.requireNonNullElseGet(
                suiteDirectory, () -> Installation.getEnginesDirectory().resolve("variants/selftest")));
        List<TestCase> cases = new ArrayList<>();
        for (Expectation expectation : selectExpectations(suite)) {
            if (isBatched) {
                cases.addAll(suite.listBatchedCases(expectation, profile));
            } else if (isShort) {
                cases.addAll(suite.listShortCases(expectation, profile));
            } else {
                cases.add(suite.createWholeCase(expectation, profile));
            }
        }
        return cases;
    }

    private List<Expectation> selectExpectations(Suite suite) throws IOException {
        List<Expectation> expectations = suite.loadExpectations();
        List<String> names = expectations.stream().map(Expectation::getName).toList();
        for (String variant : variants) {
            new FieldChecks("selftest")
                    .require(names.contains(variant), "--variants", "\"" + variant + "\" is not one of " + names);
        }
        return expectations.stream()
                .filter(expectation -> variants.isEmpty() || variants.contains(expectation.getName()))
                .filter(expectation -> checkRunnable(suite, expectation))
                .toList();
    }

    private static boolean checkRunnable(Suite suite, Expectation expectation) {
        Optional<String> need = switch (suite.loadExperiment(expectation)
                .map(Experiment::selectCellKind)
                .orElse(CellKind.ORDINARY)) {
            case ORDINARY, UPGRADE, MEMBER_FAULTS -> Optional.empty();
            case HOST_WALL_CLOCK, WALL_CLOCK, WALL_AND_MONOTONIC_CLOCK ->
                Libfaketime.findLibrary().isPresent() ? Optional.empty() : Optional.of("clock fault needs libfaketime");
            case POWER_LOSS ->
                Uncheck.get(PowerLossProbe::findUnconfinedFailure)
                        .map(failure -> "loss of power is impossible: " + failure);
        };
        need.ifPresent(text -> System.err.printf("Skipping %s, whose %s%n", expectation.getName(), text));
        return need.isEmpty();
    }
}
