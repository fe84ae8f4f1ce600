package dev.effectcert.cli.local;

import dev.effectcert.cli.common.EngineLocator;
import dev.effectcert.cli.common.EnvironmentException;
import dev.effectcert.cli.common.Installation;
import dev.effectcert.cli.common.OutputDirectories;
import dev.effectcert.cli.common.PlanOptions;
import dev.effectcert.cli.common.ShutdownSignal;
import dev.effectcert.cli.daemon.LabNodes;
import dev.effectcert.cli.daemon.NodeProcesses;
import dev.effectcert.cli.terminal.ProgressPrinter;
import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunProgress;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.coordinator.UnpublishedVerdict;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.stream.FileSync;
import dev.effectcert.lab.config.LabFile;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.supervisor.clock.Libfaketime;
import dev.effectcert.supervisor.engine.PowerLossProbe;
import dev.effectcert.verdict.Requirement;
import dev.effectcert.verdict.Status;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** One run on a lab of its own, with this process as the coordinator. Confined to one thread. */
public final class LocalRun {
    private static final String MANIFEST_PATH_FILE = "manifest-path.txt";
    private static final String PREVIOUS_MANIFEST_PATH_FILE = "previous-manifest-path.txt";

    private final Instant submittedAt = Instant.now();
    private final RunDescription run;
    private final Plan plan;
    private final LocalCoordinator.LocalFiles files;
    private final LabSize size;
    private final Path outputDirectory;
    private @Nullable RunExecution currentExecution;

    /** Checks the build and the machine, and claims {@code outputDirectory}, which may hold the interrupted run {@code runId}. It starts no process. */
    public LocalRun(String runId, PlanOptions options, Plan plan, LabSize size, Path outputDirectory)
            throws IOException {
        this(runId, options, plan, size, outputDirectory, null, null);
    }

    /** With a {@code replay}, {@code plan} must be from {@link Plan#createForReplay}. */
    public LocalRun(
            String runId,
            PlanOptions options,
            Plan plan,
            LabSize size,
            Path outputDirectory,
            @Nullable Experiment replay,
            @Nullable List<Experiment> replayBatch)
            throws IOException {
        this.plan = plan;
        this.size = size;
        this.outputDirectory = outputDirectory;
        Path manifestFile = EngineLocator.locateManifest(options.getEngine());
        files = new LocalCoordinator.LocalFiles(
                options.getEngine(), manifestFile.toAbsolutePath().resolveSibling(""), outputDirectory);
        run = new RunDescription(
                        runId,
                        Installation.getVersion(),
                        options.computeBuildDigest(plan.getManifest()),
                        options.getSeed(),
                        plan.getManifest(),
                        plan.getProfile(),
                        Math.clamp(plan.getGroups().size(), 1, size.agentCount()),
                        size.laneCount(),
                        size.shardCount())
                .withUpgradeFrom(options.loadPreviousBuild(plan.getManifest()))
                .withReplay(replay, replayBatch)
                .withSharedNetwork(
                        SharedNetwork.selectFallback(plan.getManifest(), replay == null && plan.isCertifying()));
        if (replay == null) {
            Preflight.checkResources(plan.getProfile(), size, Preflight.measureResources(outputDirectory));
            Preflight.checkClockLibrary(
                    plan.getProfile(), Libfaketime.findLibrary().isPresent());
            if (plan.getProfile().findExperiments().isPresent()) {
                Preflight.checkPowerLoss(
                        plan.getProfile(),
                        PowerLossProbe.findUnconfinedFailure().orElse(null),
                        System.err);
            }
        }
        Optional<InterruptedRun> interrupted = InterruptedRun.findIn(outputDirectory)
                .filter(found -> found.run().runId().equals(runId));
        interrupted.ifPresent(found -> found.requireSameRun(run, outputDirectory));
        try (Closeable _ = interrupted.isPresent()
                ? OutputDirectories.lockMarker(outputDirectory)
                : OutputDirectories.claimDirectory(outputDirectory)) {
            Files.writeString(outputDirectory.resolve(MANIFEST_PATH_FILE), manifestFile.toAbsolutePath() + "\n");
            String build = options.getUpgradeFrom();
            if (build != null) {
                Files.writeString(
                        outputDirectory.resolve(PREVIOUS_MANIFEST_PATH_FILE),
                        EngineLocator.locateManifest(build).toAbsolutePath() + "\n");
            }
        }
    }

    /** Returns a value of {@code --engine} that selects the build of the local run in {@code outputDirectory}. */
    public static String readEngine(Path outputDirectory) throws IOException {
        return readOption("--engine", outputDirectory.resolve(MANIFEST_PATH_FILE));
    }

    public static String readUpgradeFrom(Path outputDirectory) throws IOException {
        return readOption("--upgrade-from", outputDirectory.resolve(PREVIOUS_MANIFEST_PATH_FILE));
    }

    private static String readOption(String option, Path file) throws IOException {
        if (Files.notExists(file)) {
            throw new InvalidInputException("%s: is required, because %s does not exist".formatted(option, file));
        }
        return Files.readString(file).stripTrailing();
    }

    /** Returns a result for every failure of the harness too. No process of the run outlives the call. */
    public RunResult executeRun(SigningKey signingKey, Consumer<RunProgress> listener)
            throws IOException, InterruptedException {
        Path logDirectory = outputDirectory.resolve(RunExecution.LOG_DIRECTORY);
        boolean isShort = size.isSmall() && !runsAllExperiments();
        return executeRun(signingKey, lab -> new NodeProcesses(lab, logDirectory, isShort), listener);
    }

    /** Those take minutes however small the load is, and a full collection of the agent's heap would discard all attempts. */
    private boolean runsAllExperiments() {
        return run.replay() == null
                && plan.getProfile()
                        .findExperiments()
                        .filter(experiments -> experiments.filter() == null && experiments.samplePercent() == 100)
                        .isPresent();
    }

    /** Cancels the run if it has reached its agents. A listener may call this. */
    public void cancelRun() {
        if (currentExecution != null) {
            currentExecution.cancelRun();
        }
    }

    /** A listener that skips the remaining work once {@code progress} shows a violation. */
    public void failFast(RunProgress progress) {
        if (currentExecution != null && progress.provisionalViolation() != null) {
            currentExecution.skipRemainingWork();
        }
    }

    public RunResult executeRun(
            SigningKey signingKey, Function<LabFile, LabNodes> nodeFactory, Consumer<RunProgress> listener)
            throws IOException, InterruptedException {
        // Otherwise a second command would take this run for an interrupted one.
        try (Closeable _ = OutputDirectories.lockMarker(outputDirectory)) {
            return executeLockedRun(signingKey, nodeFactory, listener);
        }
    }

    private RunResult executeLockedRun(
            SigningKey signingKey, Function<LabFile, LabNodes> nodeFactory, Consumer<RunProgress> listener)
            throws IOException, InterruptedException {
        Path labDirectory = FileSync.createDirectories(outputDirectory.resolve(OutputDirectories.LAB_DIRECTORY));
        new InterruptedRun(run).storeIn(outputDirectory);
        Path logDirectory = Files.createDirectories(outputDirectory.resolve(RunExecution.LOG_DIRECTORY));
        RunResult result;
        try (PrintStream log = new PrintStream(
                new FileOutputStream(logDirectory.resolve("coordinator.log").toFile(), /* append= */ true),
                /* autoFlush= */ true,
                StandardCharsets.UTF_8)) {
            try (LocalLab lab = new LocalLab(labDirectory, size, nodeFactory)) {
                result = coordinateRun(
                        lab,
                        signingKey,
                        new ProgressPrinter(run.profile().hosts(), run.profile().steps(), log, false)
                                .andThen(listener));
            } catch (IOException | RuntimeException e) {
                if (ShutdownSignal.isReceived()) {
                    throw e;
                }
                e.printStackTrace(log);
                String cause = e instanceof EnvironmentException ? String.valueOf(e.getMessage()) : e.toString();
                result = new RunResult(
                        UnpublishedVerdict.writeVerdict(
                                outputDirectory,
                                run,
                                plan,
                                submittedAt,
                                cause,
                                new RunCommands(files.engine(), outputDirectory)),
                        false,
                        null);
            }
        }
        if (result.isPublished()) {
            InterruptedRun.deleteFrom(outputDirectory);
        }
        // The witness holds the only copy of whatever the bundle lacks.
        if (result.verdict().getResult(Requirement.EVIDENCE_COMPLETE).status() != Status.RUNNER_BLOCKED) {
            PathUtils.deleteDirectory(labDirectory);
        }
        return result;
    }

    /** Executes the run on a lab of the run's size that other runs share, and that the caller closes. */
    public RunResult executeRun(LocalCoordinator coordinator) throws IOException, InterruptedException {
        Files.createDirectory(outputDirectory.resolve(RunExecution.LOG_DIRECTORY));
        return coordinateRun(coordinator, _ -> {});
    }

    private RunResult coordinateRun(LocalLab lab, SigningKey signingKey, Consumer<RunProgress> listener)
            throws IOException, InterruptedException {
        listener.accept(RunProgress.STARTING);
        try (LocalCoordinator coordinator = LocalCoordinator.startLab(lab, size.laneCount(), signingKey)) {
            return coordinateRun(coordinator, listener.andThen(_ -> lab.restartAgents()));
        }
    }

    private RunResult coordinateRun(LocalCoordinator coordinator, Consumer<RunProgress> listener)
            throws IOException, InterruptedException {
        try (RunExecution execution = coordinator.createExecution(run, submittedAt, files, listener)) {
            currentExecution = execution;
            return execution.executeRun();
        }
    }
}
