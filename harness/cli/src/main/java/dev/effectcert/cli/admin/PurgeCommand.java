package dev.effectcert.cli.admin;

import dev.effectcert.cli.ExitCodes;
import dev.effectcert.cli.client.ClientCommand;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.api.ResultFile;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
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

    /** The certificate does not cover the logs, so they are compared with the lab's own. */
    private List<String> checkLogs(LabClient client, String runId) throws IOException, InterruptedException {
        List<String> logPaths = client.listFiles(runId).stream()
                .map(ResultFile::path)
                .filter(path -> path.startsWith(RunExecution.LOG_DIRECTORY + "/"))
                .toList();
        List<String> problems = new ArrayList<>();
        if (logPaths.isEmpty()) {
            return problems;
        }
        try (ScratchDirectory scratch = ScratchDirectory.createIn(PathUtils.getTempDirectory())) {
            client.downloadReports(runId, scratch.resolve("reports.zip"));
            try (ZipFile reports = new ZipFile(scratch.resolve("reports.zip").toFile())) {
                for (String path : logPaths) {
                    if (!hasCopy(reports, path)) {
                        problems.add(path + " is missing, or differs from the lab's file");
                    }
                }
            }
        }
        return problems;
    }

    private boolean hasCopy(ZipFile reports, String path) throws IOException {
        ZipEntry entry = reports.getEntry(path);
        if (entry == null || !Files.isRegularFile(directory.resolve(path))) {
            return false;
        }
        try (InputStream original = reports.getInputStream(entry);
                InputStream copy = Files.newInputStream(directory.resolve(path))) {
            return IOUtils.contentEquals(original, copy);
        }
    }
}
