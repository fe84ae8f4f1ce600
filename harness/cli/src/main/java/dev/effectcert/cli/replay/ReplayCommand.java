package dev.effectcert.cli.replay;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.cli.offline.StoredRun;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.lab.archive.BuildDigest;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.verdict.result.ExperimentResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replay",
        description = "Runs the experiment of one finding again: alone, and then in its batch if it had one.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:the fault was applied, and no violation followed",
            "1:a violation recurred",
            "2:the replay was blocked or confirms no fix, or only the whole run reproduces the finding",
            "3:runner_blocked, or an internal error",
            "64:usage error"
        })
public final class ReplayCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "The output directory of a run.")
    Path runDirectory = Path.of("");

    @Parameters(
            index = "1",
            paramLabel = "FINDING",
            description = "The id of a finding, such as F1, or of an experiment.")
    String target = "";

    @Option(
            names = "--engine",
            paramLabel = "ENGINE",
            description = "The build to run, as for run. Default: the one that DIR was run with.")
    @Nullable
    String requestedEngine;

    @Option(
            names = "--upgrade-from",
            paramLabel = "BUILD",
            description = "The previous release, for an upgrade experiment. Default: the one that DIR was run with.")
    @Nullable
    String requestedUpgradeFrom;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "A new or empty directory for the results. Default: under runs/.")
    Path outputDirectory = OutputDirectories.DEFAULT_PARENT.resolve("replay-" + RunIds.generateId());

    private final List<Verdict> verdicts = new ArrayList<>();
    private boolean isSameBuild;

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoredRun stored = new StoredRun(runDirectory);
        RunDescription run = stored.getEvidence().getRun();
        Finding finding = stored.findFinding(target).orElse(null);
        List<ExperimentResult> namedResults = finding == null ? stored.listExperiments(target) : List.of();
        ReplaySelection selection = finding == null
                ? new ReplaySelection(
                        namedResults.stream().map(ExperimentResult::experiment).toList(), "")
                : ReplaySelection.selectForFinding(finding, stored);
        stored.getEvidence().reportDefects();
        printText(selection.explanation());
        String engine = requestedEngine != null ? requestedEngine : LocalRun.readEngine(runDirectory);
        if (selection.experiments().isEmpty()) {
            printText("  " + new RunCommands(engine, runDirectory).formatRun(run) + "\n");
            return ExitCodes.BLOCKED;
        }

        Path manifestFile = EngineLocator.locateManifest(engine);
        isSameBuild = BuildDigest.matchesDigest(
                manifestFile, Manifests.load(manifestFile).files(), run.buildDigest());
        if (replayUntilFailure(engine, selection.experiments(), stored)
                || replayBatch(engine, finding == null ? target : finding.experiment(), stored)) {
            return ExitCodes.FAIL;
        }
        int exitCode =
                verdicts.stream().mapToInt(ReplaySummary::getExitCode).max().orElseThrow();
        // The experiment may have failed for another defect with the same reason.
        if (exitCode == ExitCodes.PASS && !isSameBuild && finding != null && finding.experiment() == null) {
            printText("%s is from no experiment, so only the whole run can confirm its fix:\n  %s\n"
                    .formatted(finding.id(), new RunCommands(engine, runDirectory).formatRun(run)));
            return ExitCodes.BLOCKED;
        }
        List<Finding> originalFindings = finding == null
                ? namedResults.stream()
                        .flatMap(result -> result.findings().stream())
                        .toList()
                : List.of(finding);
        // With another build, the violation of another experiment could be a defect that was not meant to be fixed.
        if (exitCode == ExitCodes.RUNNER_BLOCKED
                || originalFindings.stream().noneMatch(ReplayWindow::isAgainstEngine)
                || !isSameBuild) {
            return exitCode;
        }
        boolean isViolation = finding != null && finding.reason().getStatus() == Status.UNMET;
        if (isViolation || exitCode == ExitCodes.PASS) {
            printText(
                    "%s did not recur with the same build, so it depends on timing and this replay cannot confirm a fix.\n"
                            .formatted(finding == null ? "The finding of " + target : finding.id()));
        }
        return finding != null
                        && isViolation
                        && replayUntilFailure(engine, selection.listAlternatives(finding, stored.getCells()), stored)
                ? ExitCodes.FAIL
                : ExitCodes.BLOCKED;
    }

    /** Returns whether one of {@code experiments} failed. */
    private boolean replayUntilFailure(String engine, List<Experiment> experiments, StoredRun stored)
            throws IOException, InterruptedException {
        for (Experiment experiment : experiments) {
            printText(
                    "Replaying experiment %s. %s\n".formatted(experiment.computeId(), experiment.describeExperiment()));
            Path directory = verdicts.isEmpty() ? outputDirectory : outputDirectory.resolve(experiment.computeId());
            if (replayExperiment(engine, experiment, null, stored, directory)) {
                return true;
            }
        }
        return false;
    }

    /** A defect may need the siblings that the experiment had. Returns false if it had none, or they do not fail either. */
    private boolean replayBatch(String engine, @Nullable String experimentId, StoredRun stored)
            throws IOException, InterruptedException {
        ExperimentResult result =
                experimentId == null ? null : stored.getCells().experiments().get(experimentId);
        List<Experiment> batch = result == null ? List.of() : ReplaySelection.findBatch(result);
        if (result == null || batch.size() < 2) {
            return false;
        }
        printText("Replaying experiment %s in its batch of %d experiments.\n".formatted(experimentId, batch.size()));
        return replayExperiment(engine, result.experiment(), batch, stored, outputDirectory.resolve("batch"));
    }

    private boolean replayExperiment(
            String engine, Experiment experiment, @Nullable List<Experiment> batch, StoredRun stored, Path directory)
            throws IOException, InterruptedException {
        RunDescription run = stored.getEvidence().getRun();
        Profile profile = run.profile().withQuietFloor(ReplayWindow.computeQuietFloor(stored, experiment));
        RunResult result = new ExperimentReplay(engine, selectUpgradeFrom(experiment), profile, run.seed())
                .runExperiment(experiment, batch, directory);
        verdicts.add(result.verdict());
        printText(ReplaySummary.formatSummary(result, isSameBuild, directory));
        return result.verdict().outcome() == Outcome.FAIL;
    }

    private @Nullable String selectUpgradeFrom(Experiment experiment) throws IOException {
        if (!experiment.hasUpgrade()) {
            return null;
        }
        return requestedUpgradeFrom != null ? requestedUpgradeFrom : LocalRun.readUpgradeFrom(runDirectory);
    }

    private static void printText(String text) {
        System.out.print(TerminalText.escapeControls(text));
    }
}
