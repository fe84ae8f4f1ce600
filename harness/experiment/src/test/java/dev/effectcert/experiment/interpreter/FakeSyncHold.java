package dev.effectcert.experiment.interpreter;

import dev.effectcert.experiment.cell.api.SyncHold;

final class FakeSyncHold implements SyncHold {

    boolean isReleased;

    @Override
    public boolean isInEffect() {
        return true;
    }

    @Override
    public boolean releaseSyncs() {
        isReleased = true;
        return true;
    }
}
