package dev.effectcert.coordinator;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.coordinator.CrashCounter.Task;
import dev.effectcert.coordinator.estimate.RunModel;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.plan.Plan;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.registry.RegistryRefusedException;
import dev.effectcert.registry.RegistryUnavailableException;
import dev.effectcert.registry.RunRegistration;
import dev.effectcert.report.RunOutput;
import dev.effectcert.report.SigningKey;
import dev.effectcert.report.UnjudgedVerdict;
import dev.effectcert.report.UpgradedVerdict;
import dev.effectcert.transport.Address;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.witness.WitnessClient;
import dev.effectcert.witness.WitnessTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one run: register, run its tasks, judge, publish, release.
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
    private final TaskCoordinator coordinator;
    private final Placement placement;
    private final WitnessClient witness;
    private final RunJudge judge;
    private final WitnessWait witnessWait;
    private final ProgressReporter reporter;
    private final RunTasks tasks;

    /** The {@code coordinatorData} of {@code registration} is an encoded {@link Placement}. */
    public RunExecution(
            TaskCoordinator coordinator, RunRegistration registration, RunFiles files, Consumer<RunProgress> listener) {
        this.coordinator = coordinator;
        context = coordinator.getContext();
        this.registration = registration;
        this.files = files;
        outputDirectory = files.outputDirectory();
        registry = context.registry();
        run = registration.description();
        plan = files.getPlan(run);

        Placement registered = Placement.decodeJson(registration.coordinatorData());
        placement = new Placement(registered.tokenKey(), files.resolveShards(registered.shards()), registered.agents());

        List<Address> witnesses =
                placement.shards().stream().flatMap(List::stream).toList();
        witness = new WitnessClient(context.vertx(), context.credentials(), new WitnessTopology(witnesses));
        judge = new RunJudge(witness, run, plan, files, context.outageTimeout());
        // No operator restarts the witnesses of a local run.
        witnessWait = new WitnessWait(
                context.outageTimeout().multipliedBy(files.isInLab() ? WitnessWait.OUTAGE_TIMEOUTS_PER_WAIT : 0));
        reporter = new ProgressReporter(plan, () -> new RunModel(run, plan, files.countCores()), listener);
        tasks = new RunTasks(coordinator, registration, plan, files, judge, reporter);
    }

    /** Skips the remaining work. The evidence is still sealed and judged, and gives {@code fail} or {@code runner_blocked}. */
    public void cancelRun() {
        tasks.cancelRun();
    }

    /** Makes the agents start no further work. The quiet window still follows, and the verdict is never a pass. Thread-safe. */
    public void skipRemainingWork() {
        tasks.skipRemainingWork();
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
        judge.close();
    }

    /** Returns the evidence of the published verdict. */
    private Bundle publishVerdict() throws IOException, InterruptedException {
        boolean isResumed = tasks.hasStarted();
        judge.restoreViolation();
        if (!tasks.hasEnded()) {
            runTasks();
        }
        PublicationTimer timer = new PublicationTimer(isResumed);

        reporter.reportStage("judging");
        Bundle evidence = exportEvidence();
        timer.finishStep("export");
        Verdict verdict = judgeEvidence(evidence);
        timer.finishStep("judge");

        reporter.reportStage("publishing");
        files.saveEvidence(evidence);
        timer.finishStep("archive");
        if (tasks.isCancelled()) {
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

    private void runTasks() throws IOException, InterruptedException {
        // It holds its records until the seal, so every takeover before that counts against it.
        if (files.predatesUpgrade() || !createCounter(Task.PROVISIONAL_JUDGMENT).beginAttempt()) {
            judge.disableProvisionalJudge();
        }
        String scheduleDigest = plan.computeScheduleDigest();
        Function<String, RunAssignment> assignments = buildDirectory -> new RunAssignment(
                run, scheduleDigest, buildDirectory, placement.tokenKey(), placement.shards(), context.outageTimeout());
        try (TaskCalls calls = new TaskCalls(coordinator, run, files, judge, witnessWait, assignments)) {
            tasks.runTasks(calls);
        }
    }

    private Verdict judgeEvidence(Bundle evidence) throws InterruptedException {
        return runLimited(Task.JUDGMENT, () -> {
                    reporter.reportStage("judging");
                    return evidence.hasCurrentFormat()
                            ? judge.judgeRun(evidence)
                            : UpgradedVerdict.createVerdict(evidence, () -> judge.judgeRun(evidence));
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
                                outputDirectory,
                                evidence,
                                () -> judge.takeJudgedCells(evidence),
                                run.manifest(),
                                verdict,
                                key,
                                files.getCommands()));
        return report.orElseGet(
                () -> RunOutput.renderPlainReport(evidence.getRun(), verdict, key, files.getCommands()));
    }

    /** Returns empty if {@code work} times out, or has ended several coordinators in a row. */
    private <T> Optional<T> runLimited(Task task, Supplier<T> work) throws InterruptedException {
        try {
            CrashCounter counter = createCounter(task);
            // After one crash the work runs alone, so that no other run's crashes count against this one.
            int heapMib =
                    counter.hasUnfinishedAttempt() ? SharedJudge.WHOLE_BUDGET_MIB : SharedJudge.estimateHeapMib(run);
            return SharedJudge.INSTANCE.runJudgment(heapMib, () -> counter.runAttempt(work), JUDGMENT_TIMEOUT);
        } catch (InterruptedException e) {
            if (files.isInLab()) {
                createCounter(task).resetCount();
            }
            throw e;
        } catch (TimeoutException _) {
            LOG.warn("Task {} of run {} did not end within {}", task, run.runId(), JUDGMENT_TIMEOUT);
            return Optional.empty();
        } catch (IllegalStateException e) {
            // A lab tries again, since other runs may have filled the heap.
            if (files.isInLab() || !(e.getCause() instanceof HeapLimitedEvidence.HeapLimitError cause)) {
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

    /** A verdict never changes, so it waits for a shard that is only unreachable. */
    private Bundle exportEvidence() throws IOException, InterruptedException {
        List<TaskRecord> judgedTasks = coordinator.getStore().listTasks(run.runId());
        if (judgedTasks.isEmpty() && files.predatesUpgrade()) {
            return new EarlierEvidence(context, witness, run, plan)
                    .exportEvidence(outputDirectory.resolve(EVIDENCE_DIRECTORY));
        }
        Optional<Bundle> evidence = witnessWait.repeatCall(() -> judge.exportEvidence(judgedTasks), cause -> {
            LOG.warn("Cannot export the evidence of run {}: {}", run.runId(), cause);
            files.recordProblem(Optional.of(cause));
        });
        files.recordProblem(Optional.empty());
        return evidence.isPresent() ? evidence.get() : judge.exportAvailableEvidence(judgedTasks);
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
        String abortCause = tasks.findAbortCause()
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
        var _ = ParallelCalls.callTargets(
                listAgents().stream().filter(agent -> !agent.isSilent()).toList(),
                context.outageTimeout(),
                RunAgent::releaseRun);
        return result;
    }

    private RunResult reportUnpublished(String cause) throws IOException, InterruptedException {
        Verdict verdict = UnpublishedVerdict.writeVerdict(
                outputDirectory, run, plan, registration.submittedAt(), cause, files.getCommands());
        if (!files.isInLab()) {
            // An agent kills a sandboxed engine before it serves the logs.
            collectLogs();
        }
        return new RunResult(verdict, false, null);
    }

    private List<String> collectLogs() throws IOException, InterruptedException {
        return new LogCollector(List.copyOf(listAgents()), outputDirectory.resolve(LOG_DIRECTORY)).collectLogs();
    }

    private List<RunAgent> listAgents() {
        Stream<Address> members = coordinator.getStore().listTasks(run.runId()).stream()
                .flatMap(task -> task.members().stream())
                .map(member -> Address.parse(member.agent()));
        return files
                .resolveAgents(Stream.concat(placement.agents().stream(), members)
                        .distinct()
                        .toList())
                .stream()
                .map(address -> new RunAgent(coordinator, address, run.runId()))
                .toList();
    }

    static Verdict addTotalTime(Verdict verdict, Instant submittedAt) {
        // The wall clock is the only one that successive coordinators share. The time is reported, never judged.
        return verdict.withTotalMs(Duration.between(submittedAt, Instant.now()).toMillis());
    }
}
