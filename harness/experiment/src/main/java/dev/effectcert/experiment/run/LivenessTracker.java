package dev.effectcert.experiment.run;

import java.time.Duration;

/** Sums the quiet time in which one deployment has shown that it can work. Confined to one thread. */
final class LivenessTracker {
    private final long windowNs;
    private final long horizonNs;
    private final long maxGapNs;
    private long lastEvidenceNs;
    private long liveNs;

    LivenessTracker(Duration window, Duration redeliveryHorizon, Duration maxGap, long startNs) {
        windowNs = window.toNanos();
        horizonNs = redeliveryHorizon.toNanos();
        maxGapNs = maxGap.toNanos();
        lastEvidenceNs = startNs;
    }

    /** Notes that every probe has had evidence at or after {@code timeNs}. None was sent before {@code probingStartNs}. */
    void addEvidence(long timeNs, long probingStartNs) {
        long gapNs = timeNs - lastEvidenceNs;
        if (gapNs <= 0) {
            return;
        }
        if (gapNs <= maxGapNs || lastEvidenceNs >= probingStartNs) {
            // A slow answer counts in part, so that an engine whose every answer is slow completes the window.
            liveNs += Math.min(gapNs, maxGapNs);
        } else if (!isComplete()) {
            // The end of a hang can itself cause a duplicate.
            liveNs = Math.min(liveNs, windowNs - horizonNs);
        }
        lastEvidenceNs = timeNs;
    }

    /** Follows a restart of the quiet window. */
    void limitLiveTime(Duration accruedQuiet) {
        liveNs = Math.min(liveNs, accruedQuiet.toNanos());
    }

    boolean isComplete() {
        return liveNs >= windowNs;
    }

    Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, windowNs - liveNs));
    }
}
