package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.api.SyncHold;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import org.jspecify.annotations.Nullable;

/**
 * Holds the services' syncs while the workflow goes on, and then crashes the services. An engine that waits for its syncs
 * stops, and is crashed before that wait can end a lease. Any other reports a completion that it then loses.
 */
final class CrashSyncingServices implements Action {
    private final ActionContext context;
    private final SyncHold hold;
    private @Nullable Stopwatch sinceFirstSync;
    private @Nullable Action crash;

    CrashSyncingServices(ActionContext context) {
        this.context = context;
        hold = context.cell().holdServiceSyncs();
    }

    @Override
    public Status confirmAction() {
        return hold.isInEffect() ? Status.APPLIED : Status.PENDING;
    }

    @Override
    public boolean holdsOwners() {
        return false;
    }

    @Override
    public boolean isReadyToHeal() {
        if (sinceFirstSync == null && hold.hasHeldSync()) {
            sinceFirstSync = context.startStopwatch();
        }
        return context.workflow().isCompleted()
                || (sinceFirstSync != null
                        && sinceFirstSync.hasReached(context.times().getSettleTime()));
    }

    @Override
    public boolean healAction() {
        if (crash == null) {
            crash = new ProcessFault(context.cell().crashServices(context.getStep()));
        }
        return crash.confirmAction() != Status.PENDING && hold.releaseSyncs() && crash.healAction();
    }
}
