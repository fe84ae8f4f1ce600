package dev.effectcert.agent;

import dev.effectcert.agent.api.Assignment;
import dev.effectcert.agent.api.Progress;
import dev.effectcert.agent.api.Progress.Failure;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseAbandoned;
import dev.effectcert.experiment.cell.Experiments;
import dev.effectcert.experiment.fault.FaultLog;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.run.RunShare;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.gateway.HttpGateway;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.engine.DiskProbe;
import dev.effectcert.supervisor.engine.EngineStartException;
import dev.effectcert.supervisor.engine.EventLoopProbe;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.supervisor.sandbox.Sandbox;
import dev.effectcert.supervisor.task.StartPolicy;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.VertxRuntime;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.Vertx;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run on this agent, from its assignment to its release. Thread-safe. */
final class RunSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunSession.class);
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(10);
    private static final int HOST_EVENT_LOOP_COUNT = 8;

    private final Assignment assignment;
    private final BuildInventory build;
    private final RunContext context;
    private final Gateway gateway;
    private final TaskScope tasks = new TaskScope(this::recordFailure);
    private final RunDirectory directory;
    private final Sandbox sandbox;
    private final Deployment deployment;
    private final LinkProxy proxy;
    private final FaultLog faultLog;
    private final Experiments experiments;
    private final PhaseRunner runner;
    private final PhaseQueue phases;
    private final OutageDetector outages;
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private volatile @Nullable Failure failure;

    RunSession(
            Assignment assignment,
            BuildInventory build,
            Path runDirectory,
            Isolation isolation,
            int maxCellCount,
            Credentials credentials,
            JsonClient tunnelClient) {
        this.assignment = assignment;
        this.build = build;
        RunDescription run = assignment.run();
        RunShare share = new RunShare(
                run,
                assignment.agentIndex(),
                Path.of(assignment.buildDirectory()),
                new StepTokens(assignment.tokenKey()),
                assignment.agents());
        Plan plan = run.createPlan();
        String scheduleDigest = plan.computeScheduleDigest();
        if (!scheduleDigest.equals(assignment.scheduleDigest())) {
            throw new HttpStatusException(
                    422,
                    "the run has scheduleDigest %s, but this agent draws %s; their harness versions differ"
                            .formatted(assignment.scheduleDigest(), scheduleDigest));
        }
        RunHooks hooks = new RunHooks(this::stopAtLimit);
        directory = new RunDirectory(runDirectory);
        int hostCount = plan.getGroups().stream()
                .filter(group -> share.ownsGroup(group.index()))
                .mapToInt(HostGroup::hostCount)
                .sum();
        // The default limits for one host suffice for the idle hosts and the services of a cell.

        sandbox = directory.openSandbox(isolation, share.buildDirectory(), run.manifest(), hostCount + maxCellCount);
        gateway = HttpGateway.start(
                new GatewayConfig(
                        run,
                        plan,
                        assignment.agentIndex(),
                        share.stepTokens(),
                        assignment.shards(),
                        credentials,
                        sandbox.getTrafficLimits()),
                hooks);
        directory.getPrograms().setListener(gateway.getRecorder()::recordEvent);
        Vertx vertx = VertxRuntime.createVertxForAliases(HOST_EVENT_LOOP_COUNT);
        context = new RunContext(share, plan, gateway, tasks, vertx, createStartPolicy(plan));
        deployment = context.createMainDeployment(directory, sandbox);
        proxy = context.openProxy(deployment, tunnelClient, assignment.outageTimeout());
        faultLog = new FaultLog(gateway.getRecorder(), context.listOwnFaults());
        experiments = new Experiments(
                context, proxy, directory, sandbox, maxCellCount, new RemoteScheduler(tunnelClient, assignment));
        runner = new PhaseRunner(context, deployment, proxy, faultLog, experiments, hooks);
        phases = new PhaseQueue(context, runner, experiments);
        sandbox.startMonitor(this::stopAtLimit, cause -> failRun(String.valueOf(cause.getMessage())));
        List<EventExecutor> eventLoops = StreamSupport.stream(
                        ((VertxInternal) vertx).nettyEventLoopGroup().spliterator(), false)
                .toList();
        tasks.startTask(() -> EventLoopProbe.recordStalls(eventLoops, plan.getStallThreshold(), gateway.getRecorder()));
        tasks.startTask(() -> DiskProbe.recordStalls(
                runDirectory, plan.getStallThreshold(), gateway.getRecorder(), this::checkDiskStall));
        outages = new OutageDetector(
                assignment.agentIndex(),
                run.profile().windows().barrierTimeout(),
                gateway.getRecorder().getTimeNs());
        if (run.isCellAgent(assignment.agentIndex())) {
            tasks.startTask(() -> {
                while (true) {
                    sampleOutages();
                    Waits.sleepFor(OutageDetector.SAMPLE_INTERVAL);
                }
            });
        }
    }

    private StartPolicy createStartPolicy(Plan plan) {
        return new StartRetries(
                gateway.getRecorder()::getTimeNs,
                Waits::sleepFor,
                gateway::getLastStallNs,
                build::requireFiles,
                gateway.getRecorder()::recordEvent,
                plan.getStallThreshold(),
                assignment.outageTimeout());
    }

    Assignment getAssignment() {
        return assignment;
    }

    JobSource getScheduler() {
        return experiments.getScheduler();
    }

    LinkProxy getProxy() {
        return proxy;
    }

    /** Kills the processes of a sandbox, which could otherwise replace files with links while they are read. */
    RunDirectory finalizeLogs() {
        if (!sandbox.equals(Sandbox.UNCONFINED)) {
            // The coordinator collects logs after the seal, when this record is ignored.
            stopEngine(new HarnessFailed("the logs were collected before the seal"));
        }
        return directory;
    }

    void failRun(String cause) {
        if (isStopped.compareAndSet(false, true)) {
            String message = "agent " + assignment.agentIndex() + " failed: " + cause;
            stopEngine(new HarnessFailed(message));
            failure = new Failure(Failure.Kind.HARNESS, message);
        }
    }

    /** A stall of {@code barrierTimeout} expires the harness's own waits in the cells, so other agents must repeat those experiments. */
    private void checkDiskStall(Duration stall) {
        RunDescription run = assignment.run();
        if (run.isCellAgent(assignment.agentIndex())
                && stall.compareTo(run.profile().windows().barrierTimeout()) >= 0) {
            // failRun interrupts the probe's own thread.
            Thread.startVirtualThread(
                    () -> failRun("its disk did not complete a write for " + stall.toMillis() + " ms"));
        }
    }

    PhaseQueue getPhases() {
        return phases;
    }

    Progress pollProgress(@Nullable ClockMarker previousPoll) {
        sampleOutages();
        // It is not recorded as a HarnessFailed, which would deny a pass if the seal is committed before the drop.
        Failure outage = outages.recordPoll(gateway.getRecorder().getTimeNs());
        Failure recorded = findFailure();
        return phases.pollProgress(previousPoll, recorded != null ? recorded : outage);
    }

    private void sampleOutages() {
        outages.recordSample(
                gateway.getRecorder().getTimeNs(),
                Duration.ofMillis(gateway.getCounters().storageDelayMs()),
                assignment.run().isCellAgent(assignment.agentIndex()) && phases.getPhase() != Phase.QUIET);
    }

    /** No run with a {@link HarnessFailed} record can pass, so the coordinator aborts it, whichever part recorded that. */
    private @Nullable Failure findFailure() {
        return failure != null
                ? failure
                : gateway.findHarnessFailure()
                        .map(cause -> new Failure(Failure.Kind.HARNESS, cause))
                        .orElse(null);
    }

    boolean prepareSeal() {
        Optional<String> missingFile = build.describeMissingFile();
        if (missingFile.isPresent() && !gateway.isSealPrepared()) {
            failRun(missingFile.get());
            return false;
        }
        // A host that still hangs restarts the quiet window only once its stall is on record.
        runner.listHosts().forEach(Host::recordCurrentStall);
        return awaitWitness(gateway.prepareSeal());
    }

    boolean confirmSeal() {
        if (assignment.agentIndex() == 0) {
            // Its own commit is the decision, so it observes until then.
            return gateway.isSealPrepared();
        }
        runner.listHosts().forEach(Host::recordCurrentStall);
        return awaitWitness(gateway.confirmSeal());
    }

    void abortSeal() {
        gateway.abortSeal();
    }

    /** The processes keep running, because another agent may still be waiting for quiet and need the services. */
    Optional<List<StreamSeal>> commitSeal() {
        runner.listHosts().forEach(Host::recordCurrentStall);
        return awaitWitness(gateway.commitSeal());
    }

    List<StreamSeal> forceSeal(@Nullable String harnessFailure) {
        if (harnessFailure != null) {
            context.recordEvent(new HarnessFailed(harnessFailure));
        }
        build.describeMissingFile().ifPresent(this::failRun);
        faultLog.skipRemainingFaults();
        runner.listHosts().forEach(Host::recordCurrentStall);
        CompletableFuture<List<StreamSeal>> seals = gateway.forceSeal();
        tasks.cancelTasks();
        return awaitWitness(seals);
    }

    /** Follows {@link #close}. */
    void deleteFiles() {
        try {
            directory.close();
        } catch (IOException e) {
            LOG.warn("Cannot delete the files of {}", assignment, e);
        }
    }

    /** Keeps the run's files, so that the agent can serve its logs after a restart. */
    @Override
    public void close() {
        // The tasks end first, so that none restarts a process.
        List<AutoCloseable> resources = List.of(
                tasks,
                sandbox,
                experiments,
                deployment,
                proxy,
                () -> Waits.awaitResult(gateway.close()),
                () -> VertxRuntime.awaitResult(context.vertx().close()));
        for (AutoCloseable resource : resources) {
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("Cannot release a resource of {}", assignment, e);
            }
        }
    }

    private static <T> T awaitWitness(CompletableFuture<T> operation) {
        if (!Waits.awaitCompletion(operation, SEAL_TIMEOUT)) {
            throw new HttpStatusException(
                    503, "no majority of witness replicas answered within " + SEAL_TIMEOUT.toSeconds() + " s");
        }
        return Waits.awaitResult(operation);
    }

    private void stopAtLimit(LimitExceeded event) {
        if (isStopped.compareAndSet(false, true)) {
            stopEngine(event);
            failure = new Failure(
                    Failure.Kind.LIMIT_EXCEEDED,
                    "the engine exceeded isolation." + event.limit() + ": " + event.usage());
        }
    }

    /** Records {@code cause} first, so that no evidence shows the consequences without it. */
    private void stopEngine(RunEvent cause) {
        context.recordEvent(cause);
        tasks.cancelTasks();
        sandbox.close();
    }

    private void recordFailure(Throwable cause) {
        Phase phase = phases.getPhase();
        if (cause instanceof EngineStartException) {
            String message = Objects.requireNonNull(cause.getMessage());
            context.recordEvent(new PhaseAbandoned(Objects.requireNonNull(phase), message));
            failure = new Failure(Failure.Kind.ENGINE_START, message);
        } else {
            LOG.error("{} failed in phase {}", assignment, phase, cause);
            String message = "agent %d failed in phase %s: %s".formatted(assignment.agentIndex(), phase, cause);
            context.recordEvent(new HarnessFailed(message));
            failure = new Failure(Failure.Kind.HARNESS, message);
        }
    }
}
