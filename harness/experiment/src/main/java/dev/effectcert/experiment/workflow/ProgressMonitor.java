package dev.effectcert.experiment.workflow;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Decides when to stop waiting for an engine that makes no progress. Thread-safe. */
public final class ProgressMonitor {
    static final int MAX_CONSECUTIVE_TIMEOUTS = 2;

    private final LongSupplier clockNs;
    private final LongSupplier deliveredStepCount;
    private final BooleanSupplier hasActiveFault;
    private final long timeoutNs;
    private long lastProgressNs;
    private long lastStepCount;
    private int completedCount;
    private int consecutiveTimeoutCount;
    private volatile boolean isWorkSkipped;

    /** {@code deliveredStepCount} counts distinct steps, so that endless resends are no progress. */
    public ProgressMonitor(
            LongSupplier clockNs, LongSupplier deliveredStepCount, BooleanSupplier hasActiveFault, Duration timeout) {
        this.clockNs = clockNs;
        this.deliveredStepCount = deliveredStepCount;
        this.hasActiveFault = hasActiveFault;
        timeoutNs = timeout.toNanos();
        lastProgressNs = clockNs.getAsLong();
    }

    /** Restarts the timeout. Earlier timeouts count against a phase only if the engine has never completed a workflow. */
    public synchronized void startPhase() {
        lastProgressNs = clockNs.getAsLong();
        if (completedCount > 0) {
            consecutiveTimeoutCount = 0;
        }
    }

    /** Returns why no further work should be started, if workflows keep timing out. */
    public synchronized Optional<String> findAbandonCause() {
        return consecutiveTimeoutCount < MAX_CONSECUTIVE_TIMEOUTS
                ? Optional.empty()
                : Optional.of(consecutiveTimeoutCount + " consecutive workflows timed out");
    }

    public void skipRemainingWork() {
        isWorkSkipped = true;
    }

    /** Returns whether no further work should be started, however well the engine progresses. */
    public boolean isWorkSkipped() {
        return isWorkSkipped;
    }

    public synchronized int getCompletedCount() {
        return completedCount;
    }

    synchronized void noteCompletion() {
        completedCount++;
        consecutiveTimeoutCount = 0;
        lastProgressNs = clockNs.getAsLong();
    }

    synchronized void noteTimeout() {
        consecutiveTimeoutCount++;
    }

    synchronized boolean hasTimedOut() {
        long stepCount = deliveredStepCount.getAsLong();
        if (stepCount != lastStepCount || hasActiveFault.getAsBoolean()) {
            lastStepCount = stepCount;
            lastProgressNs = clockNs.getAsLong();
        }
        return clockNs.getAsLong() - lastProgressNs > timeoutNs;
    }
}
