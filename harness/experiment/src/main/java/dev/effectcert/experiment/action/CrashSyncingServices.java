package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.api.SyncHold;
import org.jspecify.annotations.Nullable;

/**
 * Holds the services' syncs while the workflow goes on, and then crashes the services. An engine that confirms a write before its sync
 * reports a completion that it then loses. Only the hold timeout tells any other engine from a slow one.
 */
final class CrashSyncingServices implements Action {
    private final ActionContext context;
    private final SyncHold hold;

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
        return context.workflow().isCompleted();
    }

    @Override
    public boolean healAction() {
        if (crash == null) {
            crash = new ProcessFault(context.cell().crashServices(context.getStep()));
        }
        return crash.confirmAction() != Status.PENDING && hold.releaseSyncs() && crash.healAction();
    }
}
