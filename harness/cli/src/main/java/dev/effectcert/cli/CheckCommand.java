package dev.effectcert.cli;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.local.SharedNetwork;
import dev.effectcert.cli.terminal.EstimateText;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.experiment.check.ContractCheck;
import dev.effectcert.experiment.check.PartResult;
import dev.effectcert.lab.archive.ArchiveExtractor;
import dev.effectcert.lab.archive.BuildScanner;
import dev.effectcert.lab.archive.UploadPolicy;
import dev.effectcert.lab.archive.ZipWriter;
import dev.effectcert.plan.BudgetedSelection;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.supervisor.sandbox.IsolationConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description =
                "Tries each part of the engine contract on two hosts, measures its timings, and says what to fix.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:no part failed",
            "1:a part failed",
            "3:an internal error",
            "64:usage error or invalid manifest"
        })
final class CheckCommand implements Callable<Integer> {
    private static final int STATE_WIDTH = 9;
    private static final String ADVISED_PROFILE = "thorough";
    private static final String SANDBOX_NOTE = """

            The engine ran in a lab's sandbox: with only the manifest's files and the system's programs, not as root, and with
            no outside network. Add a runtime outside /usr with --read-only PATH, or pass --no-sandbox.
            """;

    @Parameters(paramLabel = "ENGINE", description = "The path of an engine.yaml, reference, or reference:VARIANT.")
    String engine = "";

    @Option(
            names = "--read-only",
            paramLabel = "PATH",
            description = "A path that the sandbox also contains, as the lab's isolation.readOnlyPaths. Repeatable.")
    List<Path> readOnlyPaths = new ArrayList<>();

    @Option(names = "--no-sandbox", description = "Runs the engine unconfined and in its own directory, as run does.")
    boolean isUnconfined;

    @Option(
            names = "--no-timings",
            description = "Leaves out the measurement of the timings, which takes several leases.")
    boolean skipsTimings;

    @Override
    public Integer call() throws IOException {
        Path manifestFile = EngineLocator.locateManifest(engine);
        Manifest manifest = Manifests.load(manifestFile);
        int coreCount = Machine.CURRENT.getCoreCount();
        // The check itself waits for several leases, so this comes first.
        System.out.print(EstimateText.formatAdvice(manifest, Profiles.load(ADVISED_PROFILE), coreCount));
        Path root = Files.createTempDirectory("effectcert-check-");
        RunDirectory directory = new RunDirectory(root);
        boolean hasFailed = false;
        try {
            Isolation isolation = selectIsolation(root);
            boolean hasSandbox = !isolation.equals(Isolation.DISABLED);
            ContractCheck.Result result = ContractCheck.checkEngine(
                    hasSandbox ? copyBuild(manifestFile, manifest, root) : manifestFile,
                    directory,
                    isolation,
                    hasSandbox ? null : SharedNetwork.selectFallback(manifest, false),
                    !skipsTimings,
                    CheckCommand::printResult);
            hasFailed = result.hasFailed();
            result.declaration()
                    .ifPresent(text -> System.out.print(
                            "\nNo measurement contradicts these values. Only the engine's configuration can confirm them:\n"
                                    + text.indent(2)));
            printUploadRefusal(manifestFile);
            if (hasFailed && hasSandbox && result.declaration().isEmpty()) {
                System.out.print(SANDBOX_NOTE);
            }
        } finally {
            if (!hasFailed) {
                directory.close();
            }
        }
        if (!hasFailed) {
            List<Profile> profiles = Profiles.BUILT_IN_NAMES.stream()
                    .map(Profiles::load)
                    .filter(profile -> BudgetedSelection.fitsBudget(profile, manifest))
                    .toList();
            System.out.print("\n" + EstimateText.formatEstimates(manifest, profiles, coreCount));
        }
        System.out.println(
                hasFailed
                        ? "\nThe engine breaks the contract. Its output, logs and data are in " + root
                        : "\nNo part failed. Next: "
                                + RunCommands.formatCommand("run", "--profile", "quick", "--engine", engine));
        return hasFailed ? ExitCodes.FAIL : ExitCodes.PASS;
    }

    private Isolation selectIsolation(Path root) throws IOException {
        if (isUnconfined) {
            return Isolation.DISABLED;
        }
        for (Path path : readOnlyPaths) {
            new FieldChecks("--read-only").require(Files.exists(path), path.toString(), "does not exist");
        }
        List<String> paths = readOnlyPaths.stream()
                .map(path -> path.toAbsolutePath().toString())
                .toList();
        try {
            return Isolation.verifySupport(IsolationConfig.ofReadOnlyPaths(paths), root, List.of());
        } catch (Isolation.UnsupportedMachineException e) {
            System.err.println("The engine runs unconfined, unlike in a lab: "
                    + Objects.requireNonNull(e.getCause()).getMessage());
            return Isolation.DISABLED;
        }
    }

    /** Copies the build as it would reach an agent, and returns the copy of {@code manifestFile}. */
    private static Path copyBuild(Path manifestFile, Manifest manifest, Path root) throws IOException {
        Path archive = root.resolve("build.zip");
        ZipWriter.writeBuild(
                BuildScanner.scanBuild(manifestFile, manifest.files(), BuildScanner.Source.LOCAL), "", archive);
        ArchiveExtractor.extractStoredBuild(archive, root.resolve("build"));
        Files.delete(archive);
        return root.resolve("build").resolve(manifestFile.getFileName());
    }

    private static void printUploadRefusal(Path manifestFile) throws IOException {
        try {
            UploadPolicy.selectContents(manifestFile, BuildScanner.Source.UPLOAD);
        } catch (InvalidInputException e) {
            System.out.println(
                    "\nsubmit would refuse this build: " + TerminalText.escapeControls(String.valueOf(e.getMessage())));
        }
    }

    private static String formatDetails(String message) {
        if (message.contains("\n")) {
            return "\n" + message.indent(STATE_WIDTH).stripTrailing();
        }
        return message.isEmpty() ? "" : " (" + message + ")";
    }

    private static void printResult(PartResult result) {
        String message = TerminalText.escapeControls(result.message());
        System.out.println(
                switch (result.state()) {
                    case OK -> "ok       " + result.part() + formatDetails(message);
                    case SKIPPED -> "skipped  " + result.part() + " (" + message + ")";
                    case FAILED, WARNING ->
                        "%-9s".formatted(result.state()) + result.part() + "\n"
                                + message.indent(STATE_WIDTH).stripTrailing();
                });
    }
}
