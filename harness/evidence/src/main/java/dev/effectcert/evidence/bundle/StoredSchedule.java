package dev.effectcert.evidence.bundle;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Plan;
import org.jspecify.annotations.Nullable;

/** The schedule of a run, which its tasks share. It is decoded once. Thread-safe. */
final class StoredSchedule {
    private final RunDescription run;
    private final byte @Nullable [] json;
    private @Nullable Plan plan;

    /** {@code json} is null in format 1. */
    StoredSchedule(RunDescription run, byte @Nullable [] json) {
        this.run = run;
        this.json = json;
    }

    boolean isPresent() {
        return json != null;
    }

    synchronized Plan getPlan() {
        if (plan == null) {
            plan = json == null
                    ? Plan.createEmpty(run.seed(), run.profile(), run.manifest())
                    : Plan.decodeSchedule(json, run.profile(), run.manifest());
        }
        return plan;
    }
}
