package dev.effectcert.verdict.facts;

import dev.effectcert.verdict.timeline.TimeRange;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Every threshold and limit of the loss logic. Those that depend on the run derive from its stall threshold. */
public final class Tolerances {
    /** A shape that waited for this share of the quiet window, on any host, waits by design. */
    public static final double LONG_POLL_SHARE = 2.0 / 3;
    /** Threads wait for less of their time on a machine that admits experiments. This only says whose noise a wait was. */
    public static final double OVERLOAD_DELAY_SHARE = 2.0 / 3;
    /** The matcher recurses once for each execution, so more could overflow the stack. */
    public static final int MAX_EXECUTIONS = 200;
    /** The search is exponential only if many executions have losses. A step of a correct engine needs a few tries. */
    public static final int MAX_TRIES = 20_000;
    /** Keeps the time for a whole run linear in its records. */
    public static final int MAX_TRIES_PER_CANDIDATE = 500;
    /** The rules take time that is quadratic in an execution's facts, and this bounds the sum of those squares. */
    public static final long MAX_RULE_COST = 100_000_000;

    private Tolerances() {}

    /** Returns the least time that {@code timeout} takes, or infinity. A store's timers round, and its clock drifts. */
    public static long getShortestTimeoutNs(@Nullable Duration timeout) {
        return timeout == null
                ? TimeRange.INFINITY_NS
                : Math.min(TimeRange.INFINITY_NS, TimeUnit.NANOSECONDS.convert(timeout.minus(timeout.dividedBy(50))));
    }

    /** Returns the time within which a record normally follows its event. */
    public static long getRecordDelayNs(long stallNs) {
        return stallNs / 10;
    }

    /** Returns how much of each end of a recorded pause the host may have been running in. */
    public static long getPauseMarginNs(long stallNs) {
        return stallNs / 2;
    }

    /** Returns the longest time between two renewals of a correct owner. */
    public static long getRenewalIntervalNs(long leaseNs) {
        return leaseNs / 2;
    }

    /**
     * Returns how much of a delay of {@code delayNs} the records must show for that delay to be possible. The rest can
     * pass in delays that are too short to record.
     */
    public static long getRecordedShareNs(long delayNs) {
        return delayNs / 2;
    }

    /** Returns the recorded wait after which a sender's {@code ackTimeoutNs} can have ended. */
    public static long getDoubtfulAckWaitNs(long ackTimeoutNs) {
        return ackTimeoutNs * 3 / 4;
    }

    /** Returns the time that an owner, once its held message is released, has for its remaining requests before the body. */
    public static long getResumptionTimeNs(long leaseNs) {
        return leaseNs / 2;
    }
}
