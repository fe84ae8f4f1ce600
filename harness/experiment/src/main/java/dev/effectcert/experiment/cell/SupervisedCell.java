package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentEnded;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.TraceFailed;
import dev.effectcert.evidence.event.PowerEvent.PowerLossUnavailable;
import dev.effectcert.evidence.experiment.AttemptOutcome;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.experiment.interpreter.CellExplorer;
import dev.effectcert.experiment.interpreter.RoundQueue;
import dev.effectcert.experiment.interpreter.SharedObservations;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.scheduler.ExperimentPlanner;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.experiment.scheduler.RetryRules;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.SurvivedFaults;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.proxy.RunProxy;
import dev.effectcert.supervisor.engine.EngineLauncher;
import dev.effectcert.supervisor.engine.EngineStartException;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs traces and experiments on a {@link ProcessCell}, in a task scope of its own. A process that does not start costs
 * only this cell. Any other failure is the harness's, and ends the task.
 */
public final class SupervisedCell implements ExperimentCell, AutoCloseable {
    private final TaskScope runTasks;
    private final TaskScope tasks;
    private final ProcessCell cell;
    private final CellCleaner cleaner;
    private final SpecialKind kind;
    private final CellExplorer explorer;
    private final CellOutcomes outcomes;
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();
    private boolean hasRunControls;
    private volatile boolean isClean = true;
    private volatile boolean isRetired;

    private SupervisedCell(
            RunContext context, SharedObservations observations, Function<TaskScope, ProcessCell> cellFactory) {
        runTasks = context.tasks();
        outcomes = new CellOutcomes(context.share().run(), context.plan());
        tasks = runTasks.openChildScope(this::handleFailure);
        cell = cellFactory.apply(tasks);
        cleaner = cell.createCleaner();
        kind = new SpecialKind(cell);
        explorer = new CellExplorer(cell, context.plan(), cell::listRecords, observations);
    }

    /** Starts no process. The cell owns {@code launcher}. */
    public static SupervisedCell createCell(
            int number, RunContext context, RunProxy proxy, EngineLauncher launcher, SharedObservations observations) {
        return new SupervisedCell(
                context, observations, tasks -> new ProcessCell(number, context, proxy, launcher, tasks));
    }

    public JobRunner createJobRunner(ExperimentPlanner planner) {
        return new JobRunner(this, planner, cell.getStallThreshold());
    }

    @Override
    public boolean startCell() {
        return callInCell(false, () -> {
            cell.startProcesses();
            if (!explorer.needsIdleBaseline()) {
                // The first workflow of a host can stall it, which would discard an experiment.
                runControls();
            }
            return true;
        });
    }

    /**
     * Gives the cell the special kind that {@code job} needs, and returns false if it needs none or this machine lacks it. Must
     * precede {@link #startCell}.
     *
     * @param powerLossProbe returns why this machine cannot stage a loss of power
     */
    public boolean enableKindOf(Job job, Supplier<Optional<String>> powerLossProbe) {
        return kind.enableKindOf(job, powerLossProbe);
    }

    @Override
    public void recordEvent(Event event) {
        cell.getRecorder().recordEvent(event);
    }

    @Override
    public JobResult runJob(Job job) {
        resetExitCounts();
        if (job.traced()) {
            Optional<Trace> trace = callInCell(Optional.empty(), () -> traceExperiment(job.experiment()));
            return new JobResult(trace.isPresent() ? Status.LANDED : Status.UNFINISHED, trace.orElse(null));
        }
        Status status = callInCell(Status.UNFINISHED, () -> runExperiment(job));
        return new JobResult(status, null);
    }

    @Override
    public List<List<Job>> runBatch(List<Job> jobs) {
        boolean restartsHosts = !jobs.getFirst().keepsHosts();
        return callInCell(List.of(), () -> {
            if (restartsHosts) {
                restartStaleHosts(HostRenewal.NONE);
            }
            RoundQueue rounds =
                    explorer.planRounds(jobs.stream().map(Job::experiment).toList());
            cleaner.finishWorkflows();
            // In series, the groups of a batch with a timer or a signal would outlast every other job.
            if (rounds.listGroups().size() > 1
                    && jobs.stream().anyMatch(job -> job.experiment().workflow().waitKind() != null)) {
                if (!hasRunControls) {
                    cleanCell();
                }
                return rounds.listGroups().stream()
                        .map(group -> jobs.stream()
                                .filter(job -> group.contains(job.experiment()))
                                .toList())
                        .toList();
            }
            runRounds(rounds, restartsHosts);
            return List.of();
        });
    }

    private void runRounds(RoundQueue rounds, boolean restartsHosts) {
        Deadline deadline = Deadline.fromTimeout(RetryRules.MAX_BATCH_TIME);
        List<Experiment> round = rounds.pollRound();
        while (!round.isEmpty() && !deadline.hasPassed() && isReusable()) {
            resetExitCounts();
            if (restartsHosts) {
                restartStaleHosts(HostRenewal.NONE);
            }
            explorer.runRound(round);
            cleanCell();
            List<ExperimentAttempt> allAttempts = listAttempts();
            List<ExperimentAttempt> attempts =
                    allAttempts.subList(allAttempts.size() - round.size(), allAttempts.size());
            rounds.finishRound(
                    attempts.stream()
                            .filter(attempt -> attempt.status() == Status.LANDED)
                            .map(ExperimentAttempt::experiment)
                            .toList(),
                    attempts.stream().allMatch(attempt -> attempt.status().isDisturbed()));
            round = rounds.pollRound();
        }
    }

    public void runClosingWorkflow() {
        if (!isStopped()) {
            var _ = callInCell(false, () -> {
                cell.runClosingWorkflow();
                return true;
            });
        }
    }

    @Override
    public List<AttemptOutcome> listOutcomes() {
        return outcomes.listOutcomes(cell.listRecords());
    }

    @Override
    public boolean judgeRecords() {
        return outcomes.judgeRecords(cell.listRecords());
    }

    @Override
    public boolean hasRepeatInDoubtByWait() {
        return outcomes.hasRepeatInDoubtByWait(cell.listRecords());
    }

    @Override
    public boolean hasFailedTrace(Experiment base) {
        return cell.listRecords().stream()
                .anyMatch(record -> record.event() instanceof TraceFailed failed
                        && failed.base().equals(base));
    }

    /** A correct process may exit upon each injected fault, and a cell can get any number of jobs. */
    private void resetExitCounts() {
        cell.getDeployment().getHosts().forEach(Host::resetExitCount);
        cell.getDeployment().getServices().forEach(Service::resetExitCount);
    }

    /** The restart waits until a job needs it, so that the hosts of a cell's last experiment keep running. */
    private void restartStaleHosts(HostRenewal renewal) {
        if (cleaner.restartStaleHosts(renewal)) {
            // A lease that the old process held must not delay the experiment's workflow.
            cleanCell();
        }
    }

    /** A host's first process may send other messages than later ones. Only the latter can be brought about on every cell. */
    private Optional<Trace> traceExperiment(Experiment base) {
        explorer.ensureIdleBaseline(base, /* isTraced= */ true);
        restartStaleHosts(HostRenewal.FIRST_INCARNATIONS);
        Optional<Trace> trace = explorer.traceExperiment(base);
        cleanCell();
        return trace;
    }

    private List<ExperimentAttempt> listMessageMisses(Experiment experiment) {
        if (experiment.injections().stream()
                .noneMatch(injection -> injection.point().kind().isMessage())) {
            return List.of();
        }
        return listAttempts().stream()
                .filter(attempt ->
                        attempt.experiment().equals(experiment) && attempt.status() == Status.POINT_NOT_REACHED)
                .toList();
    }

    private Status runExperiment(Job job) {
        Experiment experiment = job.experiment();
        Optional<String> powerLossFailure = kind.findPowerLossFailure(experiment);
        if (powerLossFailure.isPresent()) {
            skipPowerLoss(experiment, powerLossFailure.get());
        } else if (kind.canShiftClocks() && experiment.hasClockJump()) {
            runFinalExperiment(experiment);
        } else {
            if (!job.keepsHosts()) {
                restartStaleHosts(
                        job.required()
                                ? HostRenewal.chooseAfterMisses(listMessageMisses(experiment))
                                : HostRenewal.NONE);
            }
            cell.syncDisks();
            explorer.runExperiment(experiment);
            cleanCell();
            // An upgrade cannot be undone.
            isClean &= !experiment.hasUpgrade();
        }
        // A stall is recorded when it ends, so the status is derived last.
        Status status = listOutcomes().getLast().status();
        isRetired = isRetired || (status == Status.LANDED && SurvivedFaults.endsCell(experiment));
        return status;
    }

    private void skipPowerLoss(Experiment experiment, String cause) {
        recordEvent(new ExperimentStarted(experiment));
        recordEvent(new PowerLossUnavailable(cause));
        recordEvent(new ExperimentEnded());
        if (!hasRunControls) {
            cleanCell();
        }
    }

    /** After a jump, an engine may have forgotten its workflows and its clocks may disagree, so it gets no further job. */
    private void runFinalExperiment(Experiment experiment) {
        if (!hasRunControls) {
            cleanCell();
        }
        restartStaleHosts(HostRenewal.NONE);
        explorer.runExperiment(experiment);
        cleaner.finishWorkflows();
        isClean = false;
    }

    private List<ExperimentAttempt> listAttempts() {
        return ExperimentAttempt.listAttempts(cell.listRecords(), cell.getStallThreshold());
    }

    @Override
    public boolean isReusable() {
        return isClean && !isStopped() && !isRetired;
    }

    /**
     * Returns whether the cell takes no further job by design: after a failover, which may be irreversible, or after a fault of a member
     * that its hosts must survive.
     */
    public boolean isRetired() {
        return isRetired;
    }

    public boolean isStopped() {
        return isStopped.get();
    }

    /** Returns whether the cell has been stopped, and its processes are gone. */
    public boolean hasClosed() {
        return closure.isDone();
    }

    private void stopCell(String cause) {
        if (isStopped.compareAndSet(false, true)) {
            cell.stopCell(cause);
            closure.complete(true);
        }
    }

    public Collection<Host> listRunningHosts() {
        return isStopped() ? List.of() : cell.getDeployment().getHosts();
    }

    @Override
    public void close() {
        if (!closure.isDone()) {
            cell.close();
        }
    }

    private void cleanCell() {
        cleaner.finishWorkflows();
        boolean hasCompleted = explorer.checkClean();
        cleaner.finishWorkflows();
        isClean = hasCompleted && !cleaner.isRestartBlocked();
        isRetired = isRetired || (hasCompleted && cleaner.detectFailover());
        // They follow the first job, since the explorer takes all traffic before it for that of an idle engine.
        if (isClean && !hasRunControls) {
            runControls();
        }
    }

    private void runControls() {
        hasRunControls = true;
        cleaner.runControls();
    }

    private <T> T callInCell(T resultIfStopped, Supplier<T> call) {
        try {
            return Waits.awaitResult(tasks.forkCall(call));
        } catch (CancellationException _) {
            // Either the cell is being stopped, or the run ends and interrupts this wait.
            Waits.awaitResult(closure);
            return resultIfStopped;
        }
    }

    private void handleFailure(Throwable failure) {
        runTasks.startTask(() -> {
            if (!(failure instanceof EngineStartException)) {
                throw new IllegalStateException("a cell failed: " + failure, failure);
            }
            stopCell(Objects.requireNonNull(failure.getMessage()));
        });
    }
}
