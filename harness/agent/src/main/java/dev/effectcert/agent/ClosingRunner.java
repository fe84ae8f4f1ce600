package dev.effectcert.agent;

import dev.effectcert.experiment.cell.Experiments;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.experiment.workflow.ProgressMonitor;
import dev.effectcert.experiment.workflow.WorkflowDriver;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a closing workflow in each deployment of this agent, whenever the idle window is full. An engine whose service hangs is as
 * silent as a correct one, and only a completed workflow tells them apart. Phases call it one at a time.
 */
final class ClosingRunner {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    private final RunContext context;
    private final WorkflowDriver workflows;
    private final ProgressMonitor progress;
    private final Experiments experiments;
    private final List<PlannedWorkflow> mainWorkflows;
    private int roundCount;
    private volatile boolean isEnabled;
    private @Nullable CompletableFuture<?> task;

    ClosingRunner(RunContext context, WorkflowDriver workflows, ProgressMonitor progress, Experiments experiments) {
        this.context = context;
        this.workflows = workflows;
        this.progress = progress;
        this.experiments = experiments;
        mainWorkflows = context.listOwnWorkflows(PlannedWorkflow.Purpose.CLOSING);
    }

    void startRunner() {
        isEnabled = true;
        task = context.tasks().forkTask(() -> {
            while (isEnabled) {
                if (context.gateway().startClosing()) {
                    runRound();
                    context.gateway().endClosing();
                }
                Waits.sleepFor(POLL_INTERVAL);
            }
        });
    }

    /** Blocks until no closing workflow is awaited, so that the cells can take experiments again. */
    void stopRunner() {
        isEnabled = false;
        if (task != null) {
            Waits.awaitResult(task);
        }
    }

    /** If the planned workflows run out, the judge finds that none followed the last window. */
    private void runRound() {
        CompletableFuture<?> cells = context.tasks().forkTask(experiments::runClosingWorkflows);
        roundCount++;
        progress.startPhase();
        // The stall that restarted the window may have expired the wait for an earlier one.
        context.tasks()
                .runInParallel(
                        mainWorkflows.subList(0, Math.min(roundCount, mainWorkflows.size())),
                        workflow -> workflows.runWorkflow(workflow.index()));
        Waits.awaitResult(cells);
    }
}
