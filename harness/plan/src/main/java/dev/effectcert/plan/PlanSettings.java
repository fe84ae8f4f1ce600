package dev.effectcert.plan;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.SortedSet;

/** What the planner decides besides the {@link Schedule}. It is stored too, because a later planner may decide otherwise. */
record PlanSettings(
        boolean certifying, Thresholds thresholds, Payloads.Settings payloads, SortedSet<Integer> gatedSteps) {
    static PlanSettings derive(long seed, Profile profile, Manifest manifest, SortedSet<Integer> gatedSteps) {
        return new PlanSettings(
                ProfileStrength.isCertifying(profile),
                Thresholds.derive(profile.windows(), manifest.timings()),
                Payloads.Settings.derive(seed, profile.load()),
                gatedSteps);
    }
}
