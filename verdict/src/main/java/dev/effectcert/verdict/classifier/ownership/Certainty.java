package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.TimeRange;

/** How doubt in the evidence is resolved. A pass needs a proven loss, and a fail needs that none is even possible. */
enum Certainty {
    PROVEN,
    POSSIBLE;

    /** Selects from the bounds of a time before which no loss counts. */
    long selectStartNs(TimeRange bounds) {
        return this == POSSIBLE ? bounds.minNs() : bounds.maxNs();
    }

    /** Selects from the bounds of a time after which no loss counts. */
    long selectDeadlineNs(TimeRange bounds) {
        return this == POSSIBLE ? bounds.maxNs() : bounds.minNs();
    }

    /**
     * Returns the shortest interruption that can make {@code timeoutNs} expire. The rest of it passes unrecorded: since
     * the lease's last renewal, or in delays that are too short to record.
     */
    long computeMinimumInterruptionNs(long timeoutNs) {
        return timeoutNs / (this == POSSIBLE ? 4 : 2);
    }
}
