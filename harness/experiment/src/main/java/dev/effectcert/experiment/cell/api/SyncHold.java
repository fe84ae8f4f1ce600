package dev.effectcert.experiment.cell.api;

/** A hold of the syncs of a cell's services. No method blocks. */
public interface SyncHold {
    boolean isInEffect();

    /** Returns whether a service has begun a sync, which has not returned. */
    boolean hasHeldSync();

    /** Ends the hold, unless a loss of power has. Returns whether that is done. */
    boolean releaseSyncs();
}
