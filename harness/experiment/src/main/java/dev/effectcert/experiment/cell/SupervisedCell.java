package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.RecordId;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.evidence.experiment.HostSurvival;
import dev.effectcert.experiment.interpreter.CellExplorer;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobResult;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.ClockMode;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.supervisor.engine.EngineStartException;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs traces and experiments on a {@link ProcessCell}, in a task scope of its own. A process that does not start costs
 * only this cell. Any other failure is the harness's, and ends the run.
 */
final class SupervisedCell implements ExperimentCell, AutoCloseable {
    private final TaskScope runTasks;
    private final TaskScope tasks;
    private final ProcessCell cell;
    private final CellExplorer explorer;
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();
    private final Map<RecordId, Status> reportedStatuses = new HashMap<>();
    /** The scheduler does not know these. */
    private final Set<RecordId> restagedAttempts = new HashSet<>();

    private boolean hasRunControls;
    private boolean canShiftClocks;
    private volatile boolean isClean = true;
    private volatile boolean hasFailedOver;

    SupervisedCell(Plan plan, TaskScope runTasks, Function<TaskScope, ProcessCell> cellFactory) {
        this.runTasks = runTasks;
        tasks = runTasks.openChildScope(this::handleFailure);
        cell = cellFactory.apply(tasks);
        explorer = new CellExplorer(cell, plan, cell::listRecords);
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

    /** Must precede {@link #startCell}. */
    void enableClockShifts(Path library, ClockMode mode) {
        cell.enableClockShifts(library, mode);
        canShiftClocks = true;
    }

    void recordEvent(Event event) {
        cell.getRecorder().recordEvent(event);
    }

    @Override
    public JobResult runJob(Job job) {
        Stopwatch age = new Stopwatch(cell.getRecorder());
        resetExitCounts();
        if (job.traced()) {
            Optional<Trace> trace = callInCell(Optional.empty(), () -> traceExperiment(job.experiment()));
            return new JobResult(
                    job,
                    trace.isPresent() ? Status.LANDED : Status.UNFINISHED,
                    trace.orElse(null),
                    age.getElapsedTime());
        }
        Status status = callInCell(Status.UNFINISHED, () -> runExperiment(job.experiment()));
        return new JobResult(job, status, null, age.getElapsedTime());
    }

    @Override
    public JobResult restageJob(Job job) {
        Stopwatch age = new Stopwatch(cell.getRecorder());
        resetExitCounts();
        Status status = callInCell(Status.UNFINISHED, () -> {
            explorer.runExperiment(job.experiment());
            cleanCell();
            ExperimentAttempt attempt = listAttempts().getLast();
            restagedAttempts.add(attempt.records().getFirst().id());
            return attempt.status();
        });
        return new JobResult(job, status, null, age.getElapsedTime());
    }

    void runClosingWorkflow() {
        if (!isStopped()) {
            var _ = callInCell(false, () -> {
                cell.runClosingWorkflow();
                return true;
            });
        }
    }

    /** No job may be running. */
    List<RestagingQueue.Outcome> listOutcomes() {
        HostSurvival survival = new HostSurvival(cell.listRecords());
        return listAttempts().stream()
                .map(attempt ->
                        new RestagingQueue.Outcome(attempt.experiment(), attempt.status(), survival.isErased(attempt)))
                .toList();
    }

    /** Returns, once each, the attempts that noise touched and whose results did not say so. No job may be running. */
    List<JobResult> pollCorrections() {
        return listAttempts().stream()
                .filter(attempt -> attempt.status() == Status.LAB_NOISE || attempt.status() == Status.ENGINE_NOISE)
                .filter(attempt ->
                        !restagedAttempts.contains(attempt.records().getFirst().id()))
                .filter(this::markReported)
                .map(attempt ->
                        new JobResult(new Job(attempt.experiment(), false), attempt.status(), null, Duration.ZERO))
                .toList();
    }

    /** A correct process may exit upon each injected fault, and a cell can get any number of jobs. */
    private void resetExitCounts() {
        cell.getDeployment().getHosts().forEach(Host::resetExitCount);
        cell.getDeployment().getServices().forEach(Service::resetExitCount);
    }

    /** The restart waits until a job needs it, so that the hosts of a cell's last experiment keep running. */
    private void restartStaleHosts() {
        if (cell.restartStaleHosts()) {
            // A lease that the old process held must not delay the experiment's workflow.
            cleanCell();
        }
    }

    private Optional<Trace> traceExperiment(Experiment base) {
        restartStaleHosts();
        Optional<Trace> trace = explorer.traceExperiment(base);
        cleanCell();
        return trace;
    }

    private Status runExperiment(Experiment experiment) {
        if (canShiftClocks && experiment.hasClockJump()) {
            runFinalExperiment(experiment);
        } else {
            restartStaleHosts();
            explorer.runExperiment(experiment);
            cleanCell();
        }
        // A stall is recorded when it ends, so the status is derived last.
        ExperimentAttempt attempt = listAttempts().getLast();
        markReported(attempt);
        return attempt.status();
    }

    /** After a jump, an engine may have forgotten its workflows and its clocks may disagree, so it gets no further job. */
    private void runFinalExperiment(Experiment experiment) {
        if (!hasRunControls) {
            cleanCell();
        }
        restartStaleHosts();
        explorer.runExperiment(experiment);
        cell.finishWorkflows();
        isClean = false;
    }

    /** Returns whether the status differs from the one that was reported before. */
    private boolean markReported(ExperimentAttempt attempt) {
        return reportedStatuses.put(attempt.records().getFirst().id(), attempt.status()) != attempt.status();
    }

    private List<ExperimentAttempt> listAttempts() {
        return ExperimentAttempt.listAttempts(cell.listRecords(), cell.getStallThreshold());
    }

    @Override
    public boolean isReusable() {
        return isClean && !hasFailedOver && !isStopped();
    }

    @Override
    public boolean hasFailedOver() {
        return hasFailedOver;
    }

    @Override
    public boolean isStopped() {
        return isStopped.get();
    }

    @Override
    public void stopCell(String cause) {
        if (isStopped.compareAndSet(false, true)) {
            cell.stopCell(cause);
            closure.complete(true);
        }
    }

    Collection<Host> listRunningHosts() {
        return isStopped() ? List.of() : cell.getDeployment().getHosts();
    }

    @Override
    public void close() {
        if (!closure.isDone()) {
            cell.close();
        }
    }

    private void cleanCell() {
        cell.finishWorkflows();
        boolean hasCompleted = explorer.checkClean();
        cell.finishWorkflows();
        isClean = hasCompleted && !cell.isRestartBlocked();
        hasFailedOver |= hasCompleted && cell.detectFailover();
        // They follow the first job, since the explorer takes all traffic before it for that of an idle engine.
        if (isClean && !hasRunControls) {
            runControls();
        }
    }

    private void runControls() {
        hasRunControls = true;
        cell.runControls();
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
