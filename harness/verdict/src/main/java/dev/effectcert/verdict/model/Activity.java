package dev.effectcert.verdict.model;

import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;

/**
 * What one execution was seen to do.
 *
 * @param start its first record or, if it left none, the record that shows the step abandoned
 * @param gateOpeningNs it was still in the step's body at this time
 * @param attemptTimesNs ascending; empty for an abandoned step
 * @param ownAttemptTimesNs those of {@code attemptTimesNs} that the executor itself sent
 * @param hasConcurrentSlowAck whether its host was waiting for a slow ack in the second of the last attempt
 * @param unsentEntryNs the last gate entry of an execution without an effect, up to one renewal timeout after {@code startNs};
 *     or minus infinity
 */
record Activity(
        Recorded<?> start,
        long startNs,
        long gateOpeningNs,
        List<Long> attemptTimesNs,
        List<Long> ownAttemptTimesNs,
        boolean hasConcurrentSlowAck,
        long unsentEntryNs) {

    boolean hasAttempts() {
        return !attemptTimesNs.isEmpty();
    }
}
