package dev.effectcert.plan;

import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Derives the period and the length of a recurring schedule from the declared timings. */
public final class TickPeriods {
    private static final int MAX_PERIOD_SECONDS = 30;

    private TickPeriods() {}

    /**
     * Returns the longest period of up to half a lease that a cron expression can state, or else the shortest with which the
     * ticks outlast an experiment.
     */
    public static Duration choosePeriod(Timings timings) {
        long halfLeaseSeconds = Objects.requireNonNullElse(timings.takeoverTimeout(), timings.ackTimeout())
                        .toSeconds()
                / 2;
        long minSeconds = Math.ceilDiv(computeLifetime(timings).toSeconds(), Limits.MAX_STEPS_PER_WORKFLOW);
        int preferredSeconds = streamPeriodSeconds()
                .filter(seconds -> seconds <= halfLeaseSeconds)
                .max()
                .orElse(1);
        return Duration.ofSeconds(streamPeriodSeconds()
                .filter(seconds -> seconds >= Math.max(preferredSeconds, minSeconds))
                .min()
                .orElse(MAX_PERIOD_SECONDS));
    }

    public static int chooseTickCount(Timings timings) {
        return (int)
                Math.min(Limits.MAX_STEPS_PER_WORKFLOW, computeLifetime(timings).dividedBy(choosePeriod(timings)));
    }

    /** Outlasts the wait for a point, a fault, the restart of the hosts and the recovery. Each can last 1.5 leases, and {@code redeliveryHorizon} follows. */
    private static Duration computeLifetime(Timings timings) {
        return Collections.max(List.of(timings.recoveryDeadline(), Plan.computeOverrunTime(timings)))
                .multipliedBy(4)
                .plus(timings.redeliveryHorizon())
                .plusMinutes(1);
    }

    private static IntStream streamPeriodSeconds() {
        return IntStream.rangeClosed(1, MAX_PERIOD_SECONDS).filter(seconds -> 60 % seconds == 0);
    }
}
