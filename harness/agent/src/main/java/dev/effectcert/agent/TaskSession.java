package dev.effectcert.agent;

import dev.effectcert.agent.api.RunAssignment;
import dev.effectcert.agent.api.task.Progress.Failure;
import dev.effectcert.agent.api.task.StreamCommit;
import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskOrder;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.TaskStatus.Stage;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.evidence.event.RunEvent.DrainDeadlinePassed;
import dev.effectcert.evidence.event.RunEvent.HarnessFailed;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.RunEvent.PhaseStarted;
import dev.effectcert.evidence.event.RunEvent.TaskAborted;
import dev.effectcert.evidence.event.RunEvent.Watermark;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.run.RunShare;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.GatewayConfig;
import dev.effectcert.gateway.HttpGateway;
import dev.effectcert.plan.Plan;
import dev.effectcert.supervisor.engine.EngineStartException;
import dev.effectcert.supervisor.task.StartPolicy;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One task on this agent, from its first item to its seal. Only the constructor and {@link #close} block. Thread-safe. */
final class TaskSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskSession.class);
    /** How long the records of a failure may take to reach the witness. */
    private static final Duration STORAGE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    private final TaskId id;
    private final BuildInventory build;
    private final Workspace workspace;
    private final Gateway gateway;
    private final TaskScope tasks = new TaskScope(this::handleFailure);
    private final RunContext context;
    private final TaskWork work;
    private final TaskSeal seal;
    private final TaskMonitor monitor;
    private final List<WorkReport> reports = new CopyOnWriteArrayList<>();
    private final AtomicBoolean hasEnded = new AtomicBoolean();
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(true);
    private volatile boolean isWindowStarted;
    private volatile boolean isAbortStored;
    private volatile @Nullable Failure failure;

    /** {@code gatewayVertx} is null for a gateway with event loops of its own. */
    TaskSession(
            TaskOrder order,
            AssignedRun run,
            Workspace workspace,
            @Nullable Vertx gatewayVertx,
            BiFunction<RunContext, RunHooks, TaskWork> workFactory) {
        id = order.id();
        build = run.getBuild();
        this.workspace = workspace;
        RunAssignment assignment = run.getAssignment();
        Plan plan = run.getPlan();
        RunShare share = run.describeShare(order);
        RunHooks hooks = new RunHooks(
                workspace::stopAtLimit,
                (stream, batchCount) -> run.getCommitLedger().addCommit(new StreamCommit(id, stream, batchCount)));
        gateway = HttpGateway.start(
                new GatewayConfig(
                        share.run(),
                        plan,
                        share.agentIndex(),
                        share.stepTokens(),
                        assignment.shards(),
                        run.getCredentials(),
                        workspace.getSandbox().getTrafficLimits()),
                hooks,
                gatewayVertx);
        try {
            StartPolicy startPolicy = new StartRetries(
                    gateway.getRecorder()::getTimeNs,
                    Waits::sleepFor,
                    gateway::getLastStallNs,
                    build::requireFiles,
                    gateway.getRecorder()::recordEvent,
                    plan.getStallThreshold(),
                    assignment.outageTimeout(),
                    // No fresh cell follows a special one that does not start, since its kind is then taken for the
                    // cause.
                    order.items().getFirst().isOrdinary() ? 1 : 2);
            context = new RunContext(
                    share, plan, gateway, tasks, workspace.getVertx(), startPolicy, run.getCapacity()::noteStarvation);
            work = workFactory.apply(context, hooks);
        } catch (RuntimeException e) {
            var _ = gateway.close();
            throw e;
        }
        seal = new TaskSeal(context, work, build);
        monitor = new TaskMonitor(
                plan, assignment.outageTimeout(), work::isTimeCritical, this::failTask, this::passDrainDeadline);
        tasks.startTask(this::monitorTask);
        tasks.startTask(this::recordWatermarks);
        workspace.addSession(this);
        LOG.info("Started task {} of run {}", id.number(), id.runId());
    }

    TaskWork getWork() {
        return work;
    }

    TaskSeal getSeal() {
        return seal;
    }

    void addItem(WorkItem item) {
        queueStep(() -> reports.add(work.runItem(item)));
    }

    void startQuietWindow() {
        queueStep(() -> {
            List<WorkItem> followUps = work.finishWork();
            if (!followUps.isEmpty()) {
                reports.add(new WorkReport(/* needsRetry= */ false, /* endsTask= */ true, followUps));
            }
            // The gateway measures quiet from this record.
            context.recordEvent(new PhaseStarted(Phase.QUIET));
            monitor.startDrainDeadline();
            isWindowStarted = true;
            ClosingRunner.runRounds(gateway, work);
        });
    }

    TaskStatus getStatus() {
        // It is read before the stage, so that activity between the two reads voids the coordinator's next round.
        long activityCountBefore = gateway.getActivityCount();
        Failure currentFailure = failure;
        Stage stage = currentFailure != null ? Stage.FAILED : getStageWithoutFailure();
        return new TaskStatus(
                id,
                stage,
                work.getPhaseCount(),
                stage == Stage.QUIET ? activityCountBefore : gateway.getActivityCount(),
                List.copyOf(reports),
                work.getCounts(),
                gateway.getAccruedQuiet(),
                currentFailure);
    }

    private Stage getStageWithoutFailure() {
        if (isAbortStored) {
            return Stage.SEALED;
        }
        return isWindowStarted && !hasEnded.get() ? seal.getStage() : Stage.ACTIVE;
    }

    Recorder getRecorder() {
        return gateway.getRecorder();
    }

    /** {@code marker} has the agent's {@link System#nanoTime}. Only a task with several members is judged by it. */
    void recordClockMarker(ClockMarker marker) {
        long taskNs = gateway.convertNanoTime(marker.agentNs());
        if (taskNs >= 0 && context.share().run().hasMainDeployment()) {
            context.recordEvent(new ClockMarker(marker.epoch(), marker.sentNs(), taskNs, marker.receivedNs()));
        }
    }

    void noteOutage(Duration duration, String problem) {
        monitor.noteOutage(duration, problem);
    }

    void failTask(String cause) {
        String message =
                "agent %d of task %d failed: %s".formatted(context.share().agentIndex(), id.number(), cause);
        endTask(new Failure(Failure.Kind.HARNESS, message), new HarnessFailed(message));
    }

    void abortTask() {
        if (tryEndTask()) {
            context.recordEvent(new TaskAborted());
            sealEarly(() -> isAbortStored = true);
        }
    }

    void stopAtLimit(LimitExceeded event) {
        String message = "the engine exceeded isolation." + event.limit() + ": " + event.usage();
        endTask(new Failure(Failure.Kind.LIMIT_EXCEEDED, message), event);
    }

    /** Leaves open streams open. */
    @Override
    public void close() {
        hasEnded.set(true);
        workspace.removeSession(this);
        // The gateway ends first, so that no record shows the exits as the engine's. No task may then restart a
        // process.
        for (AutoCloseable resource :
                List.<AutoCloseable>of(tasks::cancelTasks, () -> Waits.awaitResult(gateway.close()), tasks, work)) {
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("Cannot release a resource of {}", id, e);
            }
        }
    }

    private synchronized void queueStep(Runnable step) {
        CompletableFuture<?> previousStep = lastStep;
        lastStep = tasks.forkTask(() -> {
            Waits.awaitResult(previousStep);
            step.run();
        });
    }

    /** Blocks until the calling thread is interrupted. */
    private void monitorTask() {
        long lastSampleNs = System.nanoTime();
        while (true) {
            Waits.sleepUntilNextPeriod(SAMPLE_INTERVAL);
            Duration interval = Duration.ofNanos(System.nanoTime() - lastSampleNs);
            lastSampleNs += interval.toNanos();
            // No task with this record can pass, whichever part recorded it.
            gateway.findHarnessFailure().ifPresent(this::failTask);
            monitor.acceptSample(new TaskMonitor.Sample(
                    interval,
                    Duration.ofMillis(gateway.getCounters().storageDelayMs()),
                    gateway.hasCanaryLapsed(),
                    !gateway.isSealPrepared() && !work.isStopped(),
                    gateway.getDeductedStallCount(),
                    gateway.getAccruedQuiet()));
        }
    }

    /** Blocks until the calling thread is interrupted. */
    private void recordWatermarks() {
        WatermarkTimer timer = new WatermarkTimer(context.plan().getStallThreshold());
        long lastCandidateNs = getRecorder().getTimeNs();
        while (true) {
            Waits.sleepFor(WatermarkTimer.PERIOD);
            workspace.awaitEventLoops();
            long completeNs = work.listHosts().stream()
                    .mapToLong(host -> host.getMonitor().findCompleteNs())
                    .reduce(Waits.awaitResult(gateway.findCompleteNs()), Math::min);
            Duration interval = Duration.ofNanos(getRecorder().getTimeNs() - lastCandidateNs);
            lastCandidateNs += interval.toNanos();
            timer.addCandidate(completeNs, interval).ifPresent(dueNs -> context.recordEvent(new Watermark(dueNs)));
        }
    }

    private void passDrainDeadline() {
        context.recordEvent(new DrainDeadlinePassed());
        tasks.startTask(() -> tasks.runInParallel(work.listHosts(), Host::shutDownProcess));
    }

    private void handleFailure(Throwable cause) {
        if (cause instanceof EngineStartException) {
            endTask(new Failure(Failure.Kind.ENGINE_START, Objects.requireNonNull(cause.getMessage())), null);
        } else {
            LOG.error("{} failed", id, cause);
            failTask(cause.toString());
        }
    }

    /** The first cause ends the task. It shows in the status once the witness has its records, since the fence follows. */
    private void endTask(Failure cause, @Nullable Event record) {
        if (!tryEndTask()) {
            return;
        }
        if (record != null) {
            context.recordEvent(record);
        }
        work.recordAbort(cause);
        build.describeMissingFile().ifPresent(problem -> context.recordEvent(new HarnessFailed(problem)));
        Failure reported = gateway.findHarnessFailure()
                .map(problem -> new Failure(Failure.Kind.HARNESS, problem))
                .orElse(cause);
        sealEarly(() -> failure = reported);
    }

    private boolean tryEndTask() {
        return !seal.isSealed() && hasEnded.compareAndSet(false, true);
    }

    /** The seal records the open waits, which can explain the last repeats. {@code onEnd} runs even if the witness does not answer. */
    private void sealEarly(Runnable onEnd) {
        work.listHosts().forEach(Host::recordCurrentStall);
        var _ = gateway.forceSeal()
                .orTimeout(STORAGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> onEnd.run());
        tasks.cancelTasks();
    }
}
