package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import java.time.Duration;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds workflows that wait at their gates until one finds no worker, so that later ones wait in a queue or a buffer. */
final class OccupyWorkers implements Action {
    static final int MAX_WORKFLOWS_PER_HOST = 128;
    private static final int BATCH_SIZE_PER_HOST = 4;

    private final ActionContext context;
    private final boolean freesRivals;

    /** How many gates were held when steps first waited for half of {@code stepTimeout}, or 0 before that. */
    private int workerCount;

    private @Nullable Stopwatch backlogAge;

    /** With {@code freesRivals} only one host then stays occupied, so that the others can claim a lease that it lets expire. */
    OccupyWorkers(ActionContext context, boolean freesRivals) {
        this.freesRivals = freesRivals;
        this.context = context;
    }

    @Override
    public Status confirmAction() {
        Status status = addWorkflows();
        if (status == Status.APPLIED && freesRivals) {
            context.background().freeAllButBusiestHost();
        }
        return status;
    }

    private Status addWorkflows() {
        BackgroundWorkflows background = context.background();
        int hostCount = context.cell().getHostCount();
        Duration stepTimeout = context.times().getTimings().stepTimeout();
        if (stepTimeout != null && backlogAge == null) {
            addBacklogIfWorkersAreFreed(stepTimeout);
        }
        if (background.hasQueuedSteps()) {
            Duration expiry = context.times().getExpiryTime();
            return background.isSaturated(expiry) || (backlogAge != null && backlogAge.hasReached(expiry))
                    ? Status.APPLIED
                    : Status.PENDING;
        }
        // If a backlog has found workers, the engine only polls rarely.
        workerCount = 0;
        backlogAge = null;
        if (background.getWorkflowCount() >= MAX_WORKFLOWS_PER_HOST * hostCount) {
            // The workers did not run out, but each host must still renew that many leases.
            return Status.APPLIED;
        }
        submitWorkflows(BATCH_SIZE_PER_HOST * (long) hostCount);
        return Status.PENDING;
    }

    /** If {@code stepTimeout} frees the workers, only a backlog keeps them occupied until the release. */
    private void addBacklogIfWorkersAreFreed(Duration stepTimeout) {
        BackgroundWorkflows background = context.background();
        if (workerCount == 0 && background.isSaturated(stepTimeout.dividedBy(2))) {
            workerCount = background.countHeldGates();
        } else if (workerCount > 0 && background.countHeldGates() > workerCount) {
            Duration duration =
                    context.times().getExpiryTime().plus(context.times().getHoldTimeout());
            submitWorkflows(workerCount * Math.ceilDiv(duration.toNanos(), stepTimeout.toNanos()));
            backlogAge = context.startStopwatch();
        }
    }

    private void submitWorkflows(long count) {
        BackgroundWorkflows background = context.background();
        int hostCount = context.cell().getHostCount();
        IntStream.range(0, MAX_WORKFLOWS_PER_HOST * hostCount - background.getWorkflowCount())
                .limit(count)
                .forEach(index -> background.submitWorkflow(index % hostCount));
    }

    /** {@code takeoverTimeout} is only a lower bound, and a lease that expired in the burst after the release would prove nothing. */
    @Override
    public boolean isReadyToHeal() {
        return false;
    }

    @Override
    public boolean healAction() {
        context.background().openGates();
        return true;
    }
}
