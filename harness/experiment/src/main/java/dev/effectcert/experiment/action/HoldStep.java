package dev.effectcert.experiment.action;

/** A slow step. An execution at its gate stays there during every action, and this action adds nothing to that. */
final class HoldStep implements Action {
    @Override
    public Status confirmAction() {
        return Status.APPLIED;
    }

    /** The step may outlast its predecessor. */
    @Override
    public boolean holdsPredecessors() {
        return false;
    }

    @Override
    public boolean healAction() {
        return true;
    }
}
