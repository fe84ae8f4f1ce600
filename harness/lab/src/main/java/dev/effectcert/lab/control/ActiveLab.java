package dev.effectcert.lab.control;

import dev.effectcert.coordinator.CoordinatorContext;
import dev.effectcert.coordinator.TaskCoordinator;
import dev.effectcert.lab.api.LabStatus;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.api.RunState;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.config.NodeConfig;
import dev.effectcert.lab.node.PeriodicTask;
import dev.effectcert.lab.queue.BuildStore;
import dev.effectcert.lab.queue.RegistrySession;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import dev.effectcert.lab.queue.StorageQuota;
import dev.effectcert.lab.receipt.RollbackDetector;
import dev.effectcert.lab.store.BundleStore;
import dev.effectcert.lab.store.ViolationStore;
import dev.effectcert.registry.RegistryClient;
import dev.effectcert.supervisor.Machine;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.verdict.Outcome;
import dev.effectcert.verdict.Verdict;
import dev.effectcert.witness.WitnessClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.function.Uncheck;

/** Everything that a coordinator does while it holds one epoch. Thread-safe. */
public final class ActiveLab implements AutoCloseable {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration RECEIPT_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final Duration EVIDENCE_CHECK_INTERVAL = Duration.ofSeconds(30);

    private final String coordinatorName;
    private final LabContext lab;
    private final BuildService buildService;
    private final SubmissionService submissionService;
    private final RunResults results;
    private final RunScheduler scheduler;
    private final ArchiveMaintenance archives;
    private final EvidenceMonitor evidence;
    private final PurgeMonitor purges;
    private final PartitionDetector partitions;
    private final List<PeriodicTask> maintenanceTasks;

    ActiveLab(CoordinatorSetup setup, long epoch) {
        CoordinatorContext context = new CoordinatorContext(
                setup.vertx(),
                setup.credentials(),
                setup.registry(),
                epoch,
                setup.config().limits().outageTimeout(),
                setup.signingKey(),
                Machine.CURRENT::measureAvailableBytes);
        LabLimits limits = setup.config().limits();
        RegistrySession session = new RegistrySession(setup.registry(), epoch);
        RunStore store = new RunStore(session);
        BuildStore builds = new BuildStore(session, store);
        WitnessClient witness = new WitnessClient(
                setup.vertx(), setup.credentials(), setup.config().createTopology());
        coordinatorName = setup.name();
        recordPublications(store, setup.registry());
        AgentHealth agentHealth = new AgentHealth();
        TaskCoordinator tasks = new TaskCoordinator(context, agentHealth::limitCapacity);
        NodeMonitor nodes = new NodeMonitor(setup.config(), setup.harnessVersion(), tasks, store, agentHealth);
        lab = new LabContext(
                setup.config(),
                setup.harnessVersion(),
                context,
                tasks,
                session,
                store,
                builds,
                new StorageQuota(store, builds, limits.getStorageBytesPerTeam()),
                setup.archives(),
                new BundleStore(setup.archives(), witness, limits.outageTimeout(), setup.scratchDirectory()),
                new ViolationStore(
                        setup.vertx(),
                        setup.credentials(),
                        () -> LabConfig.listAddresses(setup.config().coordinators()).stream()
                                .filter(nodes::mayRespond)
                                .toList(),
                        setup.scratchDirectory()),
                nodes,
                new RollbackDetector(
                        new JsonClient(setup.vertx(), setup.credentials(), tasks.getRelays()),
                        setup.config().listReceiptHolders(),
                        session,
                        store,
                        limits.leaseTimeout().dividedBy(2)),
                setup.scratchDirectory());
        submissionService = new SubmissionService(lab);
        buildService = new BuildService(lab, new ProfileOffers(submissionService));
        results = new RunResults(lab);
        scheduler = new RunScheduler(lab);
        archives = new ArchiveMaintenance(
                store, builds, setup.archives(), limits.buildRetention(), setup.scratchDirectory());
        evidence = new EvidenceMonitor(session, setup.registry(), store, lab.bundles());
        purges = new PurgeMonitor(lab);
        partitions = new PartitionDetector(
                setup.config(),
                coordinatorName,
                lab.nodes(),
                tasks.getRelays(),
                new JsonClient(setup.vertx(), setup.credentials()));
        maintenanceTasks = List.of(
                new PeriodicTask(
                        "receipt-check",
                        RECEIPT_CHECK_INTERVAL,
                        () -> lab.rollbacks().checkEarlierRuns(lab.nodes()::mayRespond, lab.createQuorum())),
                new PeriodicTask("evidence-check", EVIDENCE_CHECK_INTERVAL, this::checkEvidence),
                new PeriodicTask("archive-maintenance", MAINTENANCE_INTERVAL, this::maintainArchives),
                new PeriodicTask("cache-eviction", MAINTENANCE_INTERVAL, results::evictArchives));
    }

    public BuildService getBuildService() {
        return buildService;
    }

    public SubmissionService getSubmissionService() {
        return submissionService;
    }

    public RunResults getResults() {
        return results;
    }

    public RollbackDetector getRollbackDetector() {
        return lab.rollbacks();
    }

    /** Lists the registry's losses or, once it has none, those of the other shards. */
    public List<LostWrite> listLostWrites() {
        List<LostWrite> lostWrites = lab.rollbacks().getRecovery().listLostWrites();
        if (!lostWrites.isEmpty()) {
            return lostWrites;
        }
        requireEvidenceCheck();
        return evidence.listLosses();
    }

    /** Accepts and returns what {@link #listLostWrites} lists. */
    public List<LostWrite> acceptLostWrites() {
        List<LostWrite> lostWrites = lab.rollbacks().getRecovery().acceptRollback(results::repeatPurge);
        if (!lostWrites.isEmpty()) {
            return lostWrites;
        }
        requireEvidenceCheck();
        return evidence.acceptLosses();
    }

    /** Returns {@code status} once nodes outside the registry hold the receipts of its run. */
    public RunStatus acknowledgeChange(RunStatus status) {
        Uncheck.run(() -> lab.awaitReceipts(status.runId()));
        return status;
    }

    /** Lets an agent take tasks, even one that this coordinator's config lacks. */
    public void addAgent(NodeConfig.Agent agent) {
        lab.nodes().addAgent(agent);
    }

    public TeamRuns getRuns(String team) {
        return new TeamRuns(lab, scheduler, team);
    }

    public LabStatus getStatus(String team) {
        return new LabStatus(
                team,
                coordinatorName,
                lab.coordinator().epoch(),
                countRuns(RunState.QUEUED),
                countRuns(RunState.RUNNING),
                lab.nodes().listNodes(),
                lab.quota().listUsage().stream()
                        .filter(usage -> LabConfig.canAccess(team, usage.team()))
                        .toList(),
                lab.rollbacks().findProblem().orElse(null));
    }

    public long countVerdicts(Outcome outcome) {
        return lab.store().listRuns().filter(run -> run.getOutcome() == outcome).count();
    }

    public long countUnderReplicatedArchives() {
        return archives.countUnderReplicatedArchives() + evidence.listLosses().size();
    }

    boolean isOpen() {
        return lab.session().isOpen();
    }

    boolean hasHealthyStandby() {
        return lab.nodes().listHealthyStandbys(coordinatorName).findAny().isPresent();
    }

    boolean isPartitioned() {
        return partitions.isPartitioned();
    }

    public int countRuns(RunState state) {
        return Math.toIntExact(lab.store().listRuns(state).count());
    }

    @Override
    public void close() {
        lab.session().closeSession();
        scheduler.close();
        maintenanceTasks.forEach(PeriodicTask::close);
        partitions.close();
        lab.nodes().close();
        lab.tasks().close();
        lab.rollbacks().close();
        lab.violations().close();
    }

    private void requireEvidenceCheck() {
        try {
            checkEvidence();
        } catch (IOException e) {
            // Not 503, because no retry succeeds before the operator acts.
            throw new HttpStatusException(
                    500, e.getMessage() + "; start every witness, on an empty directory if its disk is lost");
        }
    }

    private void checkEvidence() throws IOException {
        // A registry that was rolled back may have forgotten a purge.
        if (lab.rollbacks().findProblem().isEmpty()) {
            evidence.checkRuns();
            purges.repeatPurges();
        }
    }

    private void maintainArchives() throws InterruptedException {
        // After a restore, an expiry would be a write of the older disks, and a newer one could no longer replace them.
        boolean mayExpireBuilds = !lab.rollbacks().isComparisonPending(archives.buildRetention());
        if (lab.rollbacks().findProblem().isEmpty()) {
            if (mayExpireBuilds) {
                archives.expireBuilds();
            }
            archives.maintainArchives();
            lab.violations()
                    .deleteViolations(runId -> lab.store()
                            .findRun(runId)
                            .filter(run -> run.getState().isFinal())
                            .isPresent());
        }
    }

    /** A predecessor may have ended between publishing a verdict and updating the run's record. */
    private static void recordPublications(RunStore store, RegistryClient registry) {
        for (RunRecord run : store.listRuns(RunState.RUNNING).toList()) {
            registry.getVerdict(run.getId()).ifPresent(json -> store.recordPublication(Verdict.decodeJson(json)));
        }
    }
}
