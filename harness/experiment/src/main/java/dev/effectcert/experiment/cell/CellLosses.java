package dev.effectcert.experiment.cell;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Counts the cells of one run that its engine has lost on this agent. Each costs a recovery deadline and a start, so an engine that
 * loses most would occupy the lab for hours. Thread-safe.
 */
public final class CellLosses {
    private static final int MIN_LOSSES_TO_GIVE_UP = 8;

    private final Map<String, Boolean> hasStartedByKind = new HashMap<>();
    private int lossCount;
    private int reuseCount;

    public synchronized void countJob(boolean hasLostCell) {
        if (hasLostCell) {
            lossCount++;
        } else {
            reuseCount++;
        }
    }

    /** Returns why the run should get no further cell. */
    public synchronized Optional<String> findAbandonCause() {
        return lossCount >= MIN_LOSSES_TO_GIVE_UP && lossCount > reuseCount
                ? Optional.of(lossCount + " cells did not start, or did not complete a fault-free workflow after a job")
                : Optional.empty();
    }

    public synchronized void recordStart(String kind, boolean isStarted) {
        hasStartedByKind.merge(kind, isStarted, Boolean::logicalOr);
    }

    /** Returns false if cells of {@code kind} have only failed to start. Its jobs then run on ordinary cells, which record why. */
    public synchronized boolean isKindAvailable(String kind) {
        return hasStartedByKind.getOrDefault(kind, true);
    }
}
