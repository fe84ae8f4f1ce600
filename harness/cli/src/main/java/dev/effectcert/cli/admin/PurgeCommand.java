package dev.effectcert.cli.admin;

import dev.effectcert.cli.ExitCodes;
import dev.effectcert.cli.client.ClientCommand;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.api.ResultFile;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.verdict.Verdict;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "purge",
        description =
                "Verifies a fetched run, and then irreversibly removes its evidence and logs from the lab. The verdict and reports stay.")
final class PurgeCommand extends ClientCommand {
    @Parameters(
            paramLabel = "DIR",
            description = "The directory that fetch wrote. It becomes the only copy of the evidence and logs.")
    Path directory = Path.of("");

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        RunVerifier.Result result = RunVerifier.verifyDirectory(directory, null);
        Verdict verdict = result.verdict();
        List<String> problems = verdict == null ? result.problems() : checkLogs(client, verdict.runId());
        if (verdict == null || !problems.isEmpty()) {
            System.out.println("NOT VERIFIED, so nothing was removed");
            problems.forEach(problem -> System.out.println(TerminalText.escapeControls("  " + problem)));
            return ExitCodes.FAIL;
        }
        try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.toList()) {
                FileSync.syncPath(path);
            }
        }
        FileSync.syncPath(directory.resolve(".."));
        RunStatus run = client.purgeEvidence(verdict.runId(), verdict.evidenceDigest());
        System.out.println(
                "Removed the evidence and logs of run " + run.runId() + " from the lab. Keep " + directory + ".");
        return ExitCodes.PASS;
    }

    /** The certificate does not cover the logs, so they are compared with the lab's listing. */
    private List<String> checkLogs(LabClient client, String runId) throws IOException, InterruptedException {
        return client.listFiles(runId).stream()
                .filter(file -> file.path().startsWith(RunExecution.LOG_DIRECTORY + "/") && !hasCopy(file))
                .map(file -> file.path() + " is missing, or its size is not " + file.bytes() + " bytes")
                .toList();
    }

    private boolean hasCopy(ResultFile file) {
        File copy = directory.resolve(file.path()).toFile();
        return copy.isFile() && copy.length() == file.bytes();
    }
}
