package dev.effectcert.lab.control;

import dev.effectcert.plan.Profile;
import java.util.Optional;

/** The heap that a coordinator needs to plan and judge a run of a correct engine, from measured sizes. */
final class HeapEstimate {
    private static final long BYTES_PER_STEP = 24;
    private static final long BYTES_PER_WORKFLOW = 100;
    private static final long BYTES_PER_RACE_OR_FAULT = 512;

    private HeapEstimate() {}

    /** Is empty if {@code profile} fits. Creates no plan, because that alone can exhaust the heap. */
    static Optional<String> describeShortage(Profile profile, long maxHeapBytes) {
        long raceCount = (long) profile.races().lockstep()
                + profile.races().staggered()
                + profile.races().latecomer()
                + profile.races().withinHost()
                + profile.races().underLoad();
        long faultCount = (long) profile.faults().loadCrashes()
                + profile.faults().loadPauses()
                + profile.faults().loadPartitions();
        long byteCount = BYTES_PER_STEP * profile.steps()
                + BYTES_PER_WORKFLOW * profile.workflows()
                + BYTES_PER_RACE_OR_FAULT * (raceCount + faultCount);
        return byteCount <= maxHeapBytes
                ? Optional.empty()
                : Optional.of(
                        "%s steps, %s workflows, %s races and %s faults need about %s MiB of heap, but the lab's coordinator has %s MiB"
                                .formatted(
                                        profile.steps(),
                                        profile.workflows(),
                                        raceCount,
                                        faultCount,
                                        byteCount >> 20,
                                        maxHeapBytes >> 20));
    }
}
