package dev.effectcert.cli.local;

import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.cli.terminal.ProgressPrinter;
import dev.effectcert.cli.terminal.RunSummary;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.SigningKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        description = "Certifies an engine on this machine.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:pass", "1:fail", "2:blocked", "3:runner_blocked, or an internal error", "64:usage error"})
public final class RunCommand implements Callable<Integer> {
    @Spec
    @Nullable
    CommandSpec spec;

    @Mixin
    PlanOptions options = new PlanOptions();

    @Option(
            names = "--upgrade-from",
            paramLabel = "BUILD",
            description =
                    "The previous release, in the form of --engine. Adds the experiments of a rolling upgrade from it.")
    @Nullable
    String upgradeFrom;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description =
                    "A new or empty directory for the results, or that of an interrupted run, which then continues. Default: runs/RUN_ID.")
    @Nullable
    Path requestedDirectory;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Witness shards of three processes each. Default: 1 up to 100,000 steps, else 2.")
    @Nullable
    Integer shardCount;

    @Option(names = "--agents", paramLabel = "N", description = "Agent processes. Default: 1.")
    @Nullable
    Integer agentCount;

    @Option(
            names = "--cells",
            paramLabel = "N",
            description = "The most cells on which experiments run. Default: 8 for each core, as memory allows.")
    @Nullable
    Integer maxCellCount;

    @Option(
            names = "--signing-key",
            paramLabel = "FILE",
            description = "The key that signs the certificate; created if missing. Default: a new key for this run.")
    @Nullable
    Path signingKeyFile;

    @Option(
            names = "--fail-fast",
            description = "Skips the remaining work after the first violation. The quiet window still follows.")
    boolean failsFast;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Optional<RunDescription> interrupted = requestedDirectory == null
                ? Optional.empty()
                : InterruptedRun.findIn(requestedDirectory).map(InterruptedRun::run);
        if (interrupted.isPresent()
                && !Objects.requireNonNull(spec).commandLine().getParseResult().hasMatchedOption("--seed")) {
            options.setSeed(interrupted.get().seed());
        }
        options.setUpgradeFrom(upgradeFrom);
        Plan plan = options.createPlan();
        LabSize size = LabSize.chooseSize(plan, Runtime.getRuntime().availableProcessors(), shardCount, agentCount);
        if (maxCellCount != null) {
            size = size.withMaxCellCount(maxCellCount);
        }
        String runId = interrupted.map(RunDescription::runId).orElseGet(RunIds::generateId);
        Path directory =
                Objects.requireNonNullElse(requestedDirectory, OutputDirectories.DEFAULT_PARENT.resolve(runId));
        SigningKey signingKey =
                signingKeyFile == null ? SigningKey.generate() : SigningKey.loadOrCreate(signingKeyFile);
        LocalRun run = new LocalRun(runId, options, plan, size, directory);
        System.err.println(TerminalText.escapeControls("%s engine %s, profile %s, seed %s, output %s"
                .formatted(
                        interrupted.isPresent() ? "Resuming" : "Running",
                        plan.getManifest().name(),
                        plan.getProfile().name(),
                        options.getSeed(),
                        directory)));
        RunResult result;
        try (ProgressPrinter printer = ProgressPrinter.createForStandardError(
                plan.getProfile().hosts(), plan.getProfile().steps())) {
            result = run.executeRun(signingKey, failsFast ? printer.andThen(run::failFast) : printer);
        }
        System.out.print(RunSummary.formatSummary(result, directory));
        return result.verdict().outcome().getExitCode();
    }
}
