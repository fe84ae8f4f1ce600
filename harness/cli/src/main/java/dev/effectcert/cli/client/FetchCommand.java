package dev.effectcert.cli.client;

import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.terminal.RunSummary;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fetch",
        description = "Downloads the output directory of a finished lab run. Exits 0 whatever the outcome.")
public final class FetchCommand extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(paramLabel = "RUN_ID", description = "The run to download.")
    String runId = "";

    @Option(names = "--output", paramLabel = "DIR", description = "A new or empty directory. Default: runs/RUN_ID.")
    @Nullable
    Path requestedDirectory;

    @Option(names = "--wait", description = "Waits for the run, and downloads its last rerun if it has any.")
    boolean shouldWait;

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        RunStatus run = shouldWait ? RunWatcher.watchRun(client, client.getRun(runId)) : client.getRun(runId);
        while (run.state() == RunState.PUBLISHED) {
            Thread.sleep(POLL_INTERVAL);
            run = client.getRun(run.runId());
        }
        if (run.completion() == null) {
            throw new InvalidInputException(
                    "run " + run.runId() + " is " + run.state().getCode() + ", so it has no results");
        }
        Path directory =
                Objects.requireNonNullElse(requestedDirectory, OutputDirectories.DEFAULT_PARENT.resolve(run.runId()));
        try (var _ = OutputDirectories.claimDirectory(directory)) {
            System.out.print(fetchResults(client, run, directory));
        }
        System.out.print(StatusText.formatOtherFailures(
                run, client.getHistory(run.submission().buildDigest())));
        return ExitCodes.PASS;
    }

    /** Returns the summary that {@code run} would print. */
    static String fetchResults(LabClient client, RunStatus run, Path directory)
            throws IOException, InterruptedException {
        client.fetchResults(run, directory);
        Verdict verdict = Verdict.decodeJson(Files.readAllBytes(directory.resolve("verdict.json")));
        Completion completion = Objects.requireNonNull(run.completion());
        RunResult result = new RunResult(verdict, true, completion.abortCause());
        return RunSummary.formatSummary(result, directory)
                + completion.warnings().stream()
                        .map(warning -> "Warning: " + TerminalText.escapeControls(warning) + "\n")
                        .collect(Collectors.joining())
                + (run.evidencePurged() ? describePurge(directory) : "");
    }

    /** A purge removes the logs last, and may have failed before. */
    private static String describePurge(Path directory) {
        return Files.exists(directory.resolve(RunExecution.LOG_DIRECTORY))
                ? "The evidence has been purged from the lab, which still holds the logs. Repeat \"lab purge\" to remove those.\n"
                : "The evidence and logs have been purged from the lab.\n";
    }
}
