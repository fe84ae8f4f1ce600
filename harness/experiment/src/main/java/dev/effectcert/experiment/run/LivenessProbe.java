package dev.effectcert.experiment.run;

import dev.effectcert.plan.Plan;

/** One source of evidence that a deployment can work. Thread-safe. */
interface LivenessProbe {
    String getName();

    /** Blocks while it learns how the deployment answers. A failure never discards what an earlier call has learned. */
    void calibrateProbe(Plan plan, int maxAttemptCount);

    /** Returns whether the deployment has ever answered. Otherwise a missing answer proves nothing. */
    boolean isCalibrated();

    /** Returns whether the engine's own traffic replaces an answer. Waits before {@code waitsSinceNs} are ignored. */
    boolean pollTraffic(long waitsSinceNs);

    /** Blocks, and returns whether the probe was answered. */
    boolean sendProbe(Plan plan);
}
