package dev.effectcert.lab.control;

import dev.effectcert.plan.Profile;
import java.util.Optional;

/** The heap that a coordinator needs to plan and judge a run of a correct engine, from measured sizes. */
final class HeapEstimate {
    private static final long BYTES_PER_STEP = 24;
    private static final long BYTES_PER_WORKFLOW = 100;
    private static final long BYTES_PER_RACE_OR_FAULT = 512;

    // About five times the plan of the profile certification.
    private static final long LARGE_PLAN_BYTES = 32 << 20;

    private HeapEstimate() {}

    /** Returns false if the plan is too small to be what exhausted a heap. */
    static boolean hasLargePlan(Profile profile) {
        return estimatePlanBytes(profile) >= LARGE_PLAN_BYTES;
    }

    /** Is empty if {@code profile} fits. Creates no plan, because that alone can exhaust the heap. */
    static Optional<String> describeShortage(Profile profile, long maxHeapBytes) {
        long byteCount = BYTES_PER_STEP * profile.steps() + estimatePlanBytes(profile);
        return byteCount <= maxHeapBytes
                ? Optional.empty()
                : Optional.of(
                        "%s steps, %s workflows, %s races and %s faults need about %s MiB of heap, but the lab's coordinator has %s MiB"
                                .formatted(
                                        profile.steps(),
                                        profile.workflows(),
                                        countRaces(profile),
                                        countFaults(profile),
                                        byteCount >> 20,
                                        maxHeapBytes >> 20));
    }

    private static long estimatePlanBytes(Profile profile) {
        return BYTES_PER_WORKFLOW * profile.workflows()
                + BYTES_PER_RACE_OR_FAULT * (countRaces(profile) + countFaults(profile));
    }

    private static long countRaces(Profile profile) {
        Profile.Races races = profile.races();
        return (long) races.lockstep() + races.staggered() + races.latecomer() + races.withinHost() + races.underLoad();
    }

    private static long countFaults(Profile profile) {
        Profile.Faults faults = profile.faults();
        return (long) faults.loadCrashes() + faults.loadPauses() + faults.loadPartitions();
    }
}
