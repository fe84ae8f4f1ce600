package dev.effectcert.experiment.cell.api;

/** A hold of the syncs of a cell's services. No method blocks. */
public interface SyncHold {
    boolean isInEffect();

    /** Ends the hold, unless a loss of power has. Returns whether that is done. */
    boolean releaseSyncs();
}
