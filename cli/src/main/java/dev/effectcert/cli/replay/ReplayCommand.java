package dev.effectcert.cli.replay;

import dev.effectcert.cli.ExitCodes;
import dev.effectcert.cli.OutputDirectories;
import dev.effectcert.cli.local.LocalRun;
import dev.effectcert.cli.offline.StoredRun;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunIds;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.verdict.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replay",
        description = "Runs the experiment of one finding again, on one cell.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:the experiment ran without a violation",
            "1:a violation recurred",
            "2:the replay was blocked, or only the whole run reproduces the finding",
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
            names = "--output",
            paramLabel = "DIR",
            description = "A new or empty directory for the results. Default: under runs/.")
    Path outputDirectory = OutputDirectories.DEFAULT_PARENT.resolve("replay-" + RunIds.generateId());

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoredRun stored = new StoredRun(runDirectory);
        RunDescription run = stored.getEvidence().getRun();
        ReplaySelection selection = stored.findFinding(target)
                .map(finding -> ReplaySelection.selectForFinding(finding, stored))
                .orElseGet(() ->
                        new ReplaySelection(List.of(stored.getExperiment(target).experiment()), ""));
        stored.getEvidence().reportDefects();
        printText(selection.explanation());
        String engine = requestedEngine != null ? requestedEngine : LocalRun.readEngine(runDirectory);
        if (selection.experiments().isEmpty()) {
            printText("  " + new RunCommands(engine, runDirectory).formatRun(run) + "\n");
            return ExitCodes.BLOCKED;
        }

        ExperimentReplay replay = new ExperimentReplay(engine, run.profile(), run.seed());
        int exitCode = ExitCodes.PASS;
        Path directory = outputDirectory;
        for (Experiment experiment : selection.experiments()) {
            printText(
                    "Replaying experiment %s. %s\n".formatted(experiment.computeId(), experiment.describeExperiment()));
            RunResult result = replay.runExperiment(experiment, directory);
            printText(ReplaySummary.formatSummary(result, run.buildDigest(), directory));
            if (result.verdict().outcome() == Outcome.FAIL) {
                return ExitCodes.FAIL;
            }
            exitCode = Math.max(exitCode, result.verdict().outcome().getExitCode());
            directory = outputDirectory.resolve("unshrunk");
        }
        return exitCode;
    }

    private static void printText(String text) {
        System.out.print(TerminalText.escapeControls(text));
    }
}
