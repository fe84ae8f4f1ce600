package dev.effectcert.agent;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Delays each candidate for a watermark until the agent has run without a stall for long enough that its probes have recorded what
 * began before that candidate. Not thread-safe.
 */
final class WatermarkTimer {
    static final Duration PERIOD = Duration.ofSeconds(1);

    /** The slowest probe is that of the disk, which records a stall 1.5 thresholds after its start. */
    private static final int THRESHOLDS_PER_DELAY = 2;

    private record Candidate(long completeNs, Duration dueRunningTime) {}

    private final Duration stallThreshold;
    private final Queue<Candidate> candidates = new ArrayDeque<>();
    private Duration runningTime = Duration.ZERO;

    WatermarkTimer(Duration stallThreshold) {
        this.stallThreshold = stallThreshold;
    }

    /**
     * Adds {@code completeNs}, before which no wait is open now, and returns the last candidate that has become due.
     *
     * @param interval the time since the previous call
     */
    OptionalLong addCandidate(long completeNs, Duration interval) {
        OptionalLong dueNs = OptionalLong.empty();
        // After a stall, the probes may not have run yet.
        if (interval.compareTo(PERIOD.plus(stallThreshold)) <= 0) {
            runningTime = runningTime.plus(interval);
        }
        while (!candidates.isEmpty() && candidates.element().dueRunningTime().compareTo(runningTime) <= 0) {
            dueNs = OptionalLong.of(candidates.remove().completeNs());
        }
        candidates.add(new Candidate(completeNs, runningTime.plus(stallThreshold.multipliedBy(THRESHOLDS_PER_DELAY))));
        return dueNs;
    }
}
