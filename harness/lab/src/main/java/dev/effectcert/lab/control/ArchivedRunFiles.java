package dev.effectcert.lab.control;

import dev.effectcert.coordinator.RunExecution;
import dev.effectcert.coordinator.RunFiles;
import dev.effectcert.coordinator.RunResult;
import dev.effectcert.coordinator.TaskViolation;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.bundle.Bundle;
import dev.effectcert.lab.agent.RunDirectories;
import dev.effectcert.lab.api.Build;
import dev.effectcert.lab.api.Completion;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.archive.ScratchDirectory;
import dev.effectcert.lab.queue.RunArchives.Archive;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunSpec;
import dev.effectcert.lab.queue.StreamSizes;
import dev.effectcert.lab.store.BundleStore;
import dev.effectcert.lab.store.ReportArchive;
import dev.effectcert.plan.Plan;
import dev.effectcert.report.text.RunCommands;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a run's build and results in the archive store, so that they outlive the coordinator's disk. */
final class ArchivedRunFiles implements RunFiles, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivedRunFiles.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final LabContext lab;
    private final RunSpec spec;
    private final Build build;
    private final Plan plan;
    private final Consumer<Optional<String>> problemListener;
    private final ScratchDirectory scratch;
    private final Path outputDirectory;
    private final Path evidenceDirectory;
    private final JsonClient client;

    ArchivedRunFiles(
            LabContext lab,
            RunSpec spec,
            Build build,
            Plan plan,
            ScratchDirectory scratch,
            Consumer<Optional<String>> problemListener)
            throws IOException {
        this.lab = lab;
        this.spec = spec;
        this.build = build;
        this.plan = plan;
        this.problemListener = problemListener;
        this.scratch = scratch;
        outputDirectory = Files.createDirectory(scratch.resolve("output"));
        evidenceDirectory = outputDirectory.resolve(RunExecution.EVIDENCE_DIRECTORY);
        client = new JsonClient(
                lab.coordinator().vertx(),
                lab.coordinator().credentials(),
                lab.tasks().getRelays());
    }

    @Override
    public Path outputDirectory() {
        return outputDirectory;
    }

    /** The commands work in the build's directory, after {@code effectcert fetch} there. */
    @Override
    public RunCommands getCommands() {
        return new RunCommands("./" + build.manifestName(), Path.of("runs", spec.runId()));
    }

    @Override
    public Plan getPlan(RunDescription run) {
        return plan;
    }

    @Override
    public int countCores() {
        return lab.nodes().getMaximumPool().countCores();
    }

    @Override
    public Optional<String> installBuild(Address agent) {
        if (lab.nodes().hasHungDisk(agent)) {
            throw new HttpStatusException(500, "cannot install build " + build.buildDigest() + ": its disk hangs");
        }
        RunDirectories.InstallRequest request = new RunDirectories.InstallRequest(
                spec.runId(),
                build,
                lab.builds().findPreviousBuild(spec).orElse(null),
                lab.coordinator().outageTimeout());
        return client.callEndpoint(agent, RunDirectories.INSTALL_BUILD, request, CALL_TIMEOUT)
                .findBuildDirectory(lab.harnessVersion());
    }

    @Override
    public List<List<Address>> resolveShards(List<List<Address>> registeredShards) {
        List<List<Address>> configured = lab.config().listShardAddresses();
        return Stream.concat(configured.stream(), registeredShards.stream().skip(configured.size()))
                .limit(registeredShards.size())
                .toList();
    }

    @Override
    public List<Address> resolveAgents(List<Address> members) {
        return members;
    }

    @Override
    public String getTeam() {
        return spec.submission().team();
    }

    @Override
    public void recordStart(int executionIndex) throws IOException {
        lab.rollbacks().recordStart(spec.runId(), executionIndex, this::mayRespond, lab.createQuorum());
    }

    @Override
    public int countStarts() throws IOException {
        return lab.rollbacks().countStarts(spec.runId(), this::mayRespond, lab.createQuorum());
    }

    @Override
    public boolean predatesUpgrade() {
        return lab.coordinator()
                .registry()
                .getRun(spec.runId())
                .filter(run -> !run.description().harnessVersion().equals(lab.harnessVersion()))
                .isPresent();
    }

    @Override
    public void recordProblem(Optional<String> problem) {
        problemListener.accept(problem);
    }

    @Override
    public void saveViolation(TaskViolation violation) throws IOException {
        lab.violations().storeViolation(spec.runId(), violation, evidenceDirectory);
    }

    @Override
    public Optional<TaskViolation> restoreViolation() throws IOException {
        return lab.violations().restoreViolation(spec.runId(), evidenceDirectory);
    }

    @Override
    public void saveEvidence(Bundle evidence) throws IOException, InterruptedException {
        if (lab.store().getRun(spec.runId()).getState() != RunState.RUNNING) {
            // Only a new epoch reads the registry again.
            lab.session().closeSession();
            throw new IOException("the registry has lost the verdict of run " + spec.runId());
        }
        confirmReceipts();
        BundleStore.StoredBundle stored = lab.bundles().storeBundle(evidence, outputDirectory);
        StreamSizes.storeSizes(lab.session(), spec.runId(), stored.witnessBytes());
        long byteCount = PathUtils.sizeOfDirectory(evidenceDirectory);
        lab.store().updateRun(spec.runId(), run -> run.withEvidence(new Archive(stored.archiveDigest(), byteCount)));
    }

    @Override
    public boolean isCancelled() {
        return lab.store().getRun(spec.runId()).cancelRequested();
    }

    @Override
    public boolean isInLab() {
        return true;
    }

    @Override
    public Optional<Bundle> restoreEvidence() throws IOException, InterruptedException {
        return Optional.of(lab.bundles()
                .restoreBundle(
                        lab.store().getRun(spec.runId()).archives().getEvidenceArchiveDigest(), outputDirectory));
    }

    @Override
    public void recordPublication(Verdict verdict) throws IOException {
        lab.store().recordPublication(verdict);
        confirmReceipts();
    }

    @Override
    public void saveResults(RunResult result, List<String> missingLogs) throws IOException, InterruptedException {
        ReportArchive reports =
                ReportArchive.storeReports(lab.archives(), outputDirectory, scratch.resolve("reports.zip"));
        Verdict verdict = result.verdict();
        Optional<String> upgradeWarning = OutdatedVerdicts.findWarning(verdict, lab.harnessVersion());
        boolean needsRerun = upgradeWarning.isPresent()
                || OutdatedVerdicts.isAbortedByUpgrade(verdict, lab.harnessVersion())
                || (verdict.outcome() == Outcome.RUNNER_BLOCKED
                        && spec.attempt() <= lab.config().limits().reruns());
        // The rerun is queued first, because no successor resumes a finished run.
        String rerunId = needsRerun ? queueRerun().orElse(null) : null;
        Completion completion = Completion.summarizeVerdict(
                verdict,
                result.abortCause(),
                rerunId,
                Stream.of(
                                upgradeWarning.stream(),
                                EvidenceMonitor.findDamageWarning(Bundle.open(evidenceDirectory)).stream(),
                                reports.findWarning().stream(),
                                missingLogs.stream())
                        .flatMap(Function.identity())
                        .toList());
        lab.store()
                .updateRun(
                        spec.runId(),
                        run -> run.withCompletion(new Archive(reports.digest(), reports.byteCount()), completion));
        LOG.info(
                "Run {} finished with the outcome {}",
                spec.runId(),
                verdict.outcome().getCode());
    }

    @Override
    public void close() {
        client.close();
    }

    private Optional<String> queueRerun() {
        lab.checkNewRun(spec.getRerunId());
        return lab.store().addRerun(spec.runId()).map(RunRecord::getId);
    }

    private void confirmReceipts() throws IOException {
        lab.rollbacks().confirmQuorum(spec.runId(), this::mayRespond, lab.createQuorum());
    }

    /** A node that is down must not delay every run, but the run's own agents may have returned since their last poll. */
    private boolean mayRespond(Address node) {
        return lab.nodes().mayRespond(node)
                || lab.store().getRun(spec.runId()).listShares().stream()
                        .anyMatch(share -> share.address().equals(node));
    }
}
