package dev.effectcert.coordinator;

import dev.effectcert.agent.api.AgentClient;
import dev.effectcert.agent.api.HttpAgentClient;
import dev.effectcert.agent.api.Progress;
import dev.effectcert.coordinator.CrashCounter.Task;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.UnjudgedVerdict;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.verdict.Judge;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one run: register, assign, drive the phases, seal, judge, publish, release.
 *
 * <p>Each step is idempotent and is skipped when the registry holds its result, so an execution under a new epoch
 * resumes a run at any point. Confined to the thread that calls {@link #executeRun}, except for {@link #cancelRun}.
 */
public final class RunExecution implements AutoCloseable {
    public static final String EVIDENCE_DIRECTORY = "evidence";
    public static final String LOG_DIRECTORY = "logs";
    private static final Logger LOG = LoggerFactory.getLogger(RunExecution.class);
    // About 50 times what the largest profile needs.
    private static final Duration JUDGMENT_TIMEOUT = Duration.ofMinutes(30);

    private final CoordinatorContext context;
    private final RegistryClient registry;
    private final RunRegistration registration;
    private final RunDescription run;
    private final Plan plan;
    private final RunFiles files;
    private final Path outputDirectory;
    private final JsonClient agentConnections;
    private final AgentGroup agents;
    private final EvidenceExporter exporter;
    private final ProgressReporter reporter;
    private final PhaseDriver driver;
    private final RunSealer sealer;

    /** The {@code coordinatorData} of {@code registration} is an encoded {@link Placement}. */
    public RunExecution(
            CoordinatorContext context, RunRegistration registration, RunFiles files, Consumer<RunProgress> listener) {
        this.context = context;
        this.registration = registration;
        this.files = files;
        outputDirectory = files.outputDirectory();
        registry = context.registry();
        run = registration.description();
        plan = files.getPlan(run);
        byte[] scheduleJson = plan.encodeSchedule();

        Placement registered = Placement.decodeJson(registration.coordinatorData());
        Placement placement =
                new Placement(registered.tokenKey(), files.resolveShards(registered.shards()), registered.agents());
        agentConnections = new JsonClient(context.vertx(), context.credentials());
        List<AgentHandle> handles = new ArrayList<>();
        for (Address address : placement.agents()) {
            AgentClient client = new HttpAgentClient(agentConnections, address, run.runId(), context.epoch());
            handles.add(new AgentHandle(handles.size(), client, context.epoch()));
        }
        agents = new AgentGroup(handles, context.outageTimeout());
        List<Address> witnesses =
                placement.shards().stream().flatMap(List::stream).toList();
        WitnessClient witness =
                new WitnessClient(context.vertx(), context.credentials(), new WitnessTopology(witnesses));
        exporter = new EvidenceExporter(witness, run, scheduleJson, outputDirectory);
        reporter = new ProgressReporter(plan, listener, exporter::followEvidence);
        sealer = new RunSealer(
                context, run, Sha256.digestBytes(scheduleJson), placement, files, agents, witness, reporter);
        driver = new PhaseDriver(plan, new CellAgents(agents, run::isCellAgent, sealer::fenceStreams), reporter);
    }

    /** Skips the remaining work. The evidence is still sealed and judged, and gives {@code fail} or {@code runner_blocked}. */
    public void cancelRun() {
        driver.cancelRun();
    }

    /** Makes the agents start no further work. The quiet window still follows, and the verdict is never a pass. Thread-safe. */
    public void skipRemainingWork() {
        driver.skipRemainingWork();
    }

    /**
     * Takes the run to its verdict, and writes the output directory. An interrupt, an exception or an unpublished
     * result leaves the run on its agents, where a later execution can resume it.
     *
     * @throws StaleEpochException if another coordinator has taken over
     */
    public RunResult executeRun() throws IOException, InterruptedException {
        try {
            // Another harness version may have encoded an equal registration with other bytes.
            if (registry.getRun(run.runId()).filter(registration::equals).isEmpty()) {
                registry.createRun(context.epoch(), registration);
            }
            return reportPublished(registry.getVerdict(run.runId()).isEmpty() ? publishVerdict() : null);
        } catch (RegistryUnavailableException e) {
            return reportUnpublished("the registry cannot be reached (" + e.getMessage() + ")");
        } catch (RegistryRefusedException e) {
            throw e.getReason() == RegistryRefusedException.Reason.STALE_EPOCH ? new StaleEpochException(e) : e;
        }
    }

    @Override
    public void close() {
        exporter.close();
        agentConnections.close();
    }

    /** Returns the evidence of the published verdict. */
    private Bundle publishVerdict() throws IOException, InterruptedException {
        boolean isResumed = Checkpoint.loadFrom(registry, run.runId()).isPresent();
        if (!isResumed) {
            // A successor skips it, because it may be what ended the predecessor.
            exporter.enableWarmUp();
        }
        Optional<List<StreamSeal>> storedSeals = registry.getSeals(run.runId());
        if (storedSeals.isEmpty() && createCounter(Task.PROVISIONAL_JUDGMENT).beginAttempt()) {
            // It holds its records until the seal, so every takeover before that counts against it.
            exporter.enableProvisionalJudge();
        }
        List<StreamSeal> seals = storedSeals.isPresent() ? storedSeals.get() : sealer.sealEvidence(driver);
        PublicationTimer timer = new PublicationTimer(isResumed);
        if (storedSeals.isEmpty()) {
            registry.storeSeals(context.epoch(), run.runId(), seals);
        }
        timer.finishStep("storeSeals");

        reporter.reportStage("judging");
        Bundle evidence = exportEvidence();
        timer.finishStep("export");
        Verdict verdict = judgeEvidence(evidence);
        timer.finishStep("judge");

        reporter.reportStage("publishing");
        files.saveEvidence(evidence);
        timer.finishStep("archive");
        if (files.isCancelled() || driver.isCancelled()) {
            verdict = UnjudgedVerdict.applyCancellation(verdict);
        }
        registry.publishVerdict(
                context.epoch(),
                run.runId(),
                addTotalTime(verdict, registration.submittedAt()).encodeJson());
        timer.finishStep("storeVerdict");
        timer.writeFile(outputDirectory.resolve(LOG_DIRECTORY));
        return evidence;
    }

    private Verdict judgeEvidence(Bundle evidence) throws InterruptedException {
        if (!evidence.hasCurrentFormat()) {
            return UnjudgedVerdict.createAbandoned(evidence);
        }
        return runLimited(Task.JUDGMENT, () -> {
                    reporter.reportStage("judging");
                    return Judge.judgeEvidence(new HeapLimitedEvidence(evidence));
                })
                .orElseGet(() -> UnjudgedVerdict.createAbandoned(evidence));
    }

    private String renderReport(Bundle evidence, Verdict verdict) throws InterruptedException {
        SigningKey key = context.signingKey();
        Optional<String> report = UnjudgedVerdict.isAbandoned(verdict)
                ? Optional.empty()
                : runLimited(
                        Task.REPORT,
                        () -> RunOutput.renderReport(
                                outputDirectory, evidence, run.manifest(), verdict, key, files.getCommands()));
        return report.orElseGet(
                () -> RunOutput.renderPlainReport(evidence.getRun(), verdict, key, files.getCommands()));
    }

    /** Returns empty if {@code work} times out, or has ended several coordinators in a row. */
    private <T> Optional<T> runLimited(Task task, Supplier<T> work) throws InterruptedException {
        try {
            return SharedJudge.INSTANCE.runJudgment(() -> createCounter(task).runAttempt(work), JUDGMENT_TIMEOUT);
        } catch (InterruptedException e) {
            if (files.isResumable()) {
                createCounter(task).resetCount();
            }
            throw e;
        } catch (TimeoutException _) {
            LOG.warn("Task {} of run {} did not end within {}", task, run.runId(), JUDGMENT_TIMEOUT);
            return Optional.empty();
        } catch (IllegalStateException e) {
            // A lab tries again, since other runs may have filled the heap.
            if (files.isResumable() || !(e.getCause() instanceof HeapLimitedEvidence.HeapLimitError cause)) {
                throw e;
            }
            LOG.warn("Run {} is not judged: {}", run.runId(), cause.getMessage());
            return Optional.empty();
        }
    }

    private CrashCounter createCounter(Task task) {
        return new CrashCounter(context, task, run.runId());
    }

    /** The execution that published the verdict may have had another output directory. */
    private Bundle restoreEvidence() throws IOException, InterruptedException {
        Optional<Bundle> saved = files.restoreEvidence();
        return saved.isPresent() ? saved.get() : exportEvidence();
    }

    private Bundle exportEvidence() throws IOException, InterruptedException {
        List<StreamSeal> seals = registry.getSeals(run.runId()).orElseThrow();
        sealer.fenceUnsealedStreams(seals);
        return exporter.exportEvidence(seals, context.outageTimeout());
    }

    /**
     * Signs only the value that it reads back, so that a deposed coordinator cannot issue a second verdict.
     *
     * @param judgedEvidence null if an earlier execution published the verdict
     */
    private RunResult reportPublished(@Nullable Bundle judgedEvidence) throws IOException, InterruptedException {
        byte[] verdictJson = registry.getVerdict(run.runId()).orElseThrow();
        Verdict verdict = Verdict.decodeJson(verdictJson);
        files.recordPublication(verdict);
        reporter.reportPublished(verdict.outcome());
        Bundle evidence = judgedEvidence != null ? judgedEvidence : restoreEvidence();
        String abortCause = Checkpoint.loadFrom(registry, run.runId())
                .map(Checkpoint::abortCause)
                .map(Progress.Failure::message)
                // A pass proves that the agents had sealed their evidence before the failure.
                .filter(_ -> verdict.outcome() != Outcome.PASS)
                .orElse(null);
        // The report of a failure quotes the engine's logs. No other verdict waits for them.
        List<String> earlyMissingLogs = verdict.outcome() == Outcome.FAIL ? collectLogs() : null;
        RunOutput.writeFiles(
                outputDirectory, evidence, verdictJson, context.signingKey(), renderReport(evidence, verdict));
        List<String> missingLogs = earlyMissingLogs != null ? earlyMissingLogs : collectLogs();
        RunResult result = new RunResult(verdict, true, abortCause);
        files.saveResults(result, missingLogs);
        agents.excludeSilent().sendToAvailable(agent -> agent.getClient().releaseRun());
        return result;
    }

    private RunResult reportUnpublished(String cause) throws IOException, InterruptedException {
        Verdict verdict = UnpublishedVerdict.writeVerdict(
                outputDirectory, run, plan, registration.submittedAt(), cause, files.getCommands());
        if (!files.isResumable()) {
            // An agent kills a sandboxed engine before it serves the logs.
            collectLogs();
        }
        return new RunResult(verdict, false, null);
    }

    private List<String> collectLogs() throws IOException, InterruptedException {
        return new LogCollector(agents, outputDirectory.resolve(LOG_DIRECTORY)).collectLogs();
    }

    static Verdict addTotalTime(Verdict verdict, Instant submittedAt) {
        // The wall clock is the only one that successive coordinators share. The time is reported, never judged.
        return verdict.withTotalMs(Duration.between(submittedAt, Instant.now()).toMillis());
    }
}
