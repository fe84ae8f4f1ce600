package dev.effectcert.lab.api;

import dev.effectcert.coordinator.estimate.RunEstimate;
import org.jspecify.annotations.Nullable;

/**
 * What a run of one build would take with a built-in profile.
 *
 * @param estimate on the idle lab; null if the lab would refuse the run
 * @param refusal why it would
 */
public record ProfileOffer(
        String profile,
        @Nullable RunEstimate estimate,
        @Nullable String refusal) {}
