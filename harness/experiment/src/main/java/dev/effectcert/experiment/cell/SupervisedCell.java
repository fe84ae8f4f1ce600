package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.experiment.ExperimentAttempt;
import dev.effectcert.experiment.interpreter.CellExplorer;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.supervisor.engine.EngineStartException;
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
 * only this cell. Any other failure is the harness's, and ends the run.
 */
final class SupervisedCell implements ExperimentCell, AutoCloseable {
    private final TaskScope runTasks;
    private final TaskScope tasks;
    private final ProcessCell cell;
    private final CellExplorer explorer;
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();
    private boolean hasRunControls;
    private volatile boolean isClean = true;

    SupervisedCell(Plan plan, TaskScope runTasks, Function<TaskScope, ProcessCell> cellFactory) {
        this.runTasks = runTasks;
        tasks = runTasks.openChildScope(this::handleFailure);
        cell = cellFactory.apply(tasks);
        explorer = new CellExplorer(cell, plan);
    }

    @Override
    public boolean startCell() {
        return callInCell(false, () -> {
            cell.startProcesses();
            return true;
        });
    }

    @Override
    public void recordEvent(Event event) {
        cell.getRecorder().recordEvent(event);
    }

    @Override
    public Optional<Trace> traceExperiment(Experiment base) {
        return callInCell(Optional.empty(), () -> {
            Optional<Trace> trace = explorer.traceExperiment(base);
            cleanCell();
            return trace;
        });
    }

    @Override
    public Optional<ExperimentAttempt> runExperiment(Experiment experiment) {
        return callInCell(Optional.empty(), () -> {
            explorer.runExperiment(experiment);
            // A stall is recorded when it ends, so the status is derived last.
            cleanCell();
            return Optional.of(listAttempts().getLast());
        });
    }

    @Override
    public List<ExperimentAttempt> listAttempts() {
        return ExperimentAttempt.listAttempts(cell.listRecords(), cell.getStallThreshold());
    }

    @Override
    public boolean isReusable() {
        return isClean && !isStopped();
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
        isClean = explorer.checkClean();
        cell.finishWorkflows();
        // They follow the first job, since the explorer takes all traffic before it for that of an idle engine.
        if (isClean && !hasRunControls) {
            hasRunControls = true;
            cell.runControls();
        }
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
