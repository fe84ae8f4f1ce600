package dev.effectcert.experiment.action;

import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import java.util.stream.IntStream;

/** Adds workflows that wait at their gates until one finds no worker, so that later ones wait in a queue or a buffer. */
final class OccupyWorkers implements Action {
    static final int MAX_WORKFLOWS_PER_HOST = 128;
    private static final int BATCH_SIZE_PER_HOST = 4;

    private final ActionContext context;
    private final boolean freesRivals;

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
        if (background.hasQueuedSteps()) {
            return background.isSaturated(context.times().getExpiryTime()) ? Status.APPLIED : Status.PENDING;
        }
        if (background.getWorkflowCount() >= MAX_WORKFLOWS_PER_HOST * hostCount) {
            // The workers did not run out, but each host must still renew that many leases.
            return Status.APPLIED;
        }
        IntStream.range(0, BATCH_SIZE_PER_HOST * hostCount)
                .forEach(index -> background.submitWorkflow(index % hostCount));
        return Status.PENDING;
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
