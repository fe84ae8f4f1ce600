package dev.effectcert.verdict.facts;

import dev.effectcert.verdict.timeline.TimeRange;

/** What a search for a match may assume. A pass needs a proven loss, and a fail needs that none is even possible. */
public enum Certainty {
    /** Only facts count, and each uncertain time has its less favorable value. */
    PROVEN,
    /** Noise counts too, and each uncertain time has its more favorable value. */
    POSSIBLE;

    public Certainty getOpposite() {
        return this == POSSIBLE ? PROVEN : POSSIBLE;
    }

    /** Selects from the bounds of a time before which no loss counts. */
    public long selectStartNs(TimeRange bounds) {
        return this == POSSIBLE ? bounds.minNs() : bounds.maxNs();
    }

    /** Selects from the bounds of a time after which no loss counts. */
    public long selectDeadlineNs(TimeRange bounds) {
        return this == POSSIBLE ? bounds.maxNs() : bounds.minNs();
    }
}
