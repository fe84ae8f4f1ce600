package dev.effectcert.cli.admin;

import dev.effectcert.cli.client.ClientCommand;
import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.evidence.bundle.InvalidBundleException;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.NodeRole;
import dev.effectcert.lab.api.NodeStatus;
import dev.effectcert.lab.api.ResultFile;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.client.LabClient;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.report.RunVerifier;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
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
    private static final Pattern RUN_ID = Pattern.compile("\\d{8}-\\d{6}-[a-z0-9-]+");

    @Parameters(
            paramLabel = "DIR",
            description =
                    "The directory that fetch wrote. It becomes the only copy of the evidence and logs. For a run that has lost all its files, give the run id.")
    Path directory = Path.of("");

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        if (Files.notExists(directory) && RUN_ID.matcher(directory.toString()).matches()) {
            return purgeLostRun(client, directory.toString());
        }
        Optional<Bundle> evidence = findEvidenceWithoutReports(client);
        if (evidence.isPresent()) {
            List<String> alterations = evidence.get().findAlterations();
            // The lab refuses a digest other than the verdict's.
            return alterations.isEmpty()
                    ? purgeRun(
                            client,
                            evidence.get().getRun().runId(),
                            evidence.get().getDigest())
                    : reportProblems(alterations);
        }
        RunVerifier.Result result = verifyCopy(client);
        Verdict verdict = result.verdict();
        List<String> problems = verdict == null ? result.problems() : checkLogs(client, verdict.runId());
        return verdict == null || !problems.isEmpty()
                ? reportProblems(problems)
                : purgeRun(client, verdict.runId(), verdict.evidenceDigest());
    }

    /** Returns the copy's evidence if neither the copy nor the lab has the run's reports. */
    private Optional<Bundle> findEvidenceWithoutReports(LabClient client) throws IOException, InterruptedException {
        Path evidenceDirectory = directory.resolve(RunExecution.EVIDENCE_DIRECTORY);
        if (Files.exists(directory.resolve("verdict.json")) || !Files.isDirectory(evidenceDirectory)) {
            return Optional.empty();
        }
        try {
            Bundle evidence = Bundle.open(evidenceDirectory);
            return client.listFiles(evidence.getRun().runId()).isEmpty() ? Optional.of(evidence) : Optional.empty();
        } catch (InvalidBundleException _) {
            return Optional.empty();
        }
    }

    private static int reportProblems(List<String> problems) {
        System.out.println("NOT VERIFIED, so nothing was removed");
        problems.forEach(problem -> System.out.println(TerminalText.escapeControls("  " + problem)));
        return ExitCodes.FAIL;
    }

    private int purgeRun(LabClient client, String runId, String evidenceDigest)
            throws IOException, InterruptedException {
        try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.toList()) {
                FileSync.syncPath(path);
            }
        }
        FileSync.syncPath(directory.resolve(".."));
        RunStatus run = client.purgeEvidence(runId, evidenceDigest);
        System.out.println(
                "Removed the evidence and logs of run " + run.runId() + " from the lab. Keep " + directory + ".");
        return ExitCodes.PASS;
    }

    private static int purgeLostRun(LabClient client, String runId) throws IOException, InterruptedException {
        Completion completion = client.getRun(runId).completion();
        if (completion == null || !client.listFiles(runId).isEmpty() || !isEvidenceGone(client, runId)) {
            throw new InvalidInputException(
                    "run " + runId + " has not lost all its files; fetch it, and give that directory");
        }
        client.purgeEvidence(runId, completion.evidenceDigest());
        System.out.println("Removed the remaining evidence of run " + runId + " from the lab.");
        return ExitCodes.PASS;
    }

    /** A copy needs no evidence if the lab has none to download either. */
    private RunVerifier.Result verifyCopy(LabClient client) throws IOException, InterruptedException {
        if (Files.notExists(directory.resolve(RunExecution.EVIDENCE_DIRECTORY))) {
            RunVerifier.Result reports = RunVerifier.verifyReports(directory);
            Verdict verdict = reports.verdict();
            if (verdict != null && isEvidenceGone(client, verdict.runId())) {
                return reports;
            }
        }
        return RunVerifier.verifyDirectory(directory, null);
    }

    private static boolean isEvidenceGone(LabClient client, String runId) throws IOException, InterruptedException {
        // A witness that is down may hold a newer disk that was put back after the loss was accepted.
        requireWitnesses(client);
        try (ScratchDirectory scratch = ScratchDirectory.createIn(PathUtils.getTempDirectory())) {
            client.downloadEvidence(runId, scratch.resolve("evidence.zip"));
            return false;
        } catch (HttpStatusException e) {
            if (e.getStatus() != 410) {
                throw e;
            }
            requireWitnesses(client);
            return true;
        }
    }

    private static void requireWitnesses(LabClient client) throws IOException, InterruptedException {
        List<String> names = client.getLab().nodes().stream()
                .filter(node -> node.role() == NodeRole.WITNESS && node.state().equals("unreachable"))
                .map(NodeStatus::name)
                .toList();
        if (!names.isEmpty()) {
            throw new EnvironmentException(
                    "nothing was removed: the copy has no evidence, which the unreachable witnesses " + names
                            + " may hold");
        }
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
