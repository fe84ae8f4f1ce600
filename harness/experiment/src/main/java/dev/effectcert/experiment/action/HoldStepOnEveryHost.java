package dev.effectcert.experiment.action;

/** A slow step on each host. The tested workflow may have left the one whose renewals an earlier error has ended. */
record HoldStepOnEveryHost(ActionContext context) implements Action {
    @Override
    public Status confirmAction() {
        return context.background().occupyEveryHost(context.times().getExpiryTime()) ? Status.APPLIED : Status.PENDING;
    }

    /** {@code takeoverTimeout} is only a lower bound of the lease. */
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
