package dev.effectcert.experiment.cell;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Counts the cells of one run that its engine has lost on this agent. Each costs a recovery deadline and a start, so an engine that
 * loses most would occupy the lab for hours. Thread-safe.
 */
public final class CellLosses {
    private static final int MIN_LOSSES_TO_GIVE_UP = 8;

    private final Set<String> unavailableKinds = new HashSet<>();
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

    /** The jobs of {@code kind} then run on ordinary cells, which record why they are inapplicable. */
    public synchronized void markKindUnavailable(String kind) {
        unavailableKinds.add(kind);
    }

    public synchronized boolean isKindAvailable(String kind) {
        return !unavailableKinds.contains(kind);
    }
}
