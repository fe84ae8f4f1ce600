package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.TimeRange;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The periods in which an executor could not do what keeps a timeout of {@code timeoutNs} from expiring. */
record Interruptions(List<Disturbance> causes, long timeoutNs, Certainty certainty) {
    private static final long RESOLUTION_NS = 1_000_000;

    record Expiry(long timeNs, Disturbance cause) {}

    /** Finds the first time, from {@code fromNs} on, at which enough of the preceding timeout was interrupted. */
    Optional<Expiry> findExpiry(long fromNs) {
        List<TimeRange> periods =
                TimeRange.mergeRanges(causes.stream().map(Disturbance::period).toList());
        long requiredNs = certainty.computeMinimumInterruptionNs(timeoutNs);
        long timeNs = fromNs;
        // The interrupted time grows only during a period, and never faster than the clock.
        for (TimeRange period : periods) {
            timeNs = Math.max(timeNs, period.minNs());
            while (true) {
                TimeRange timeout = new TimeRange(timeNs - timeoutNs, timeNs);
                long missingNs = requiredNs - timeout.measureOverlapNs(periods);
                if (missingNs <= 0) {
                    return Optional.of(new Expiry(timeNs, findMainCause(timeout)));
                }
                if (timeNs + missingNs > period.maxNs()) {
                    break;
                }
                timeNs += Math.max(missingNs, RESOLUTION_NS);
            }
        }
        return Optional.empty();
    }

    /** A fault also shows as stalls and delays, so one that is among the causes is named instead of them. */
    private Disturbance findMainCause(TimeRange timeout) {
        return causes.stream()
                .filter(cause -> cause.period().overlapsRange(timeout))
                .min(Comparator.comparing(Disturbance::kind))
                .orElseThrow();
    }
}
