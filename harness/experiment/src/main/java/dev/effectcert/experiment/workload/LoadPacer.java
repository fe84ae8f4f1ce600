package dev.effectcert.experiment.workload;

import dev.effectcert.experiment.workflow.CallListener;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the workflows in flight, so that a small or busy machine takes longer instead of starving its hosts.
 *
 * <p>The first feedback is the latency of the harness's start and status requests. Each crosses the agent, a host, its
 * connection pool and the store, as a lease renewal does, whatever the protocol. Only the excess over the fastest request
 * of a kind and size counts, because less load would not shorten the rest.
 *
 * <p>Those requests are plain reads and inserts, and stay fast while claims contend for a queue. So the second feedback
 * is the noise on record, whose mean over time is kept below a target. Thread-safe.
 */
final class LoadPacer implements CallListener {
    private static final int MIN_LIMIT = 8;
    /** Recorded waits are the tail of the latencies, so their bulk must stay well below the threshold. */
    private static final int TARGETS_PER_THRESHOLD = 2;

    private static final int THRESHOLDS_PER_INTERVAL = 3;
    private static final double MAX_DELAYED_SHARE = 0.05;
    private static final double DECREASE_FACTOR = 0.7;
    private static final double FAST_INCREASE_FACTOR = 1.5;
    private static final double INCREASE_FACTOR = 1.1;
    /** A delayed call costs nothing, but each return to a limit with noise costs detection power. */
    private static final double INCREASE_FACTOR_AFTER_NOISE = 1.03;

    private static final double TARGET_NOISY_SHARE = 0.03;
    /**
     * Under effectively-once, a wait leaves doubt about every unsettled step of its host, which are over twice as many as
     * the meter counts. A certification needs 95% without any.
     */
    private static final double EFFECTIVELY_ONCE_TARGET_NOISY_SHARE = 0.01;
    /** One stall of the whole machine says little about the load, whereas a congestion lasts for many intervals. */
    private static final double MAX_COUNTED_NOISY_SHARE = 0.25;
    /** After any noise, the limit can grow again within this divided by the target, in intervals. */
    private static final double MAX_EXCESS = 1;

    private final DoubleSupplier noiseMeter;
    private final double targetNoisyShare;
    private final LongSupplier clockNs;
    private final long delayThresholdNs;
    private final int minLimit;
    private final int initialLimit;
    private final int maxLimit;
    private final Map<CallClass, Long> minLatenciesNs = new HashMap<>();

    private double limit;
    /** The limit at the last decrease that the load itself may have caused, or 0. */
    private double congestedLimit;

    private double slowIncreaseFactor = INCREASE_FACTOR;
    private int inFlightCount;
    private long intervalStartNs;
    private int callCount;
    private int delayedCallCount;
    private int completionCount;
    private boolean hasReachedLimit;
    private boolean isWarmingUp = true;
    /** The sum over the intervals of their noisy shares less the target. */
    private double accumulatedExcess;

    private record CallClass(Call call, int roundedStepCount) {}

    /** {@code noiseMeter} returns the share of the steps since its last call that noise has touched. */
    LoadPacer(
            int hostCount,
            int maxWorkflowsPerHost,
            Guarantee guarantee,
            Duration delayThreshold,
            DoubleSupplier noiseMeter,
            LongSupplier clockNs) {
        this.noiseMeter = noiseMeter;
        this.clockNs = clockNs;
        targetNoisyShare =
                guarantee == Guarantee.EFFECTIVELY_ONCE ? EFFECTIVELY_ONCE_TARGET_NOISY_SHARE : TARGET_NOISY_SHARE;
        delayThresholdNs = delayThreshold.toNanos();
        maxLimit = hostCount * maxWorkflowsPerHost;
        // With half of the hosts idle, the load is no longer what delays them.
        minLimit = Math.min(maxLimit, Math.max(MIN_LIMIT, hostCount / 2));
        initialLimit = Math.min(maxLimit, 2 * minLimit);
        limit = initialLimit;
        intervalStartNs = clockNs.getAsLong();
    }

    /** Waits until another workflow may start. */
    synchronized void acquireSlot() {
        while (!tryAcquireSlot()) {
            Waits.runBlocking(this::wait);
        }
    }

    synchronized boolean tryAcquireSlot() {
        if (inFlightCount >= limit) {
            hasReachedLimit = true;
            return false;
        }
        inFlightCount++;
        return true;
    }

    synchronized void releaseSlot() {
        inFlightCount--;
        completionCount++;
        notifyAll();
    }

    synchronized void awaitAllReleased() {
        while (inFlightCount > 0) {
            Waits.runBlocking(this::wait);
        }
    }

    @Override
    public synchronized void onCallAnswered(Call call, int stepCount, long latencyNs) {
        CallClass callClass = new CallClass(call, Integer.highestOneBit(stepCount));
        callCount++;
        if (latencyNs - minLatenciesNs.merge(callClass, latencyNs, Math::min)
                >= delayThresholdNs / TARGETS_PER_THRESHOLD) {
            delayedCallCount++;
        }
        long nowNs = clockNs.getAsLong();
        if (nowNs - intervalStartNs >= THRESHOLDS_PER_INTERVAL * delayThresholdNs) {
            adjustLimit();
            intervalStartNs = nowNs;
            callCount = 0;
            delayedCallCount = 0;
            completionCount = 0;
            hasReachedLimit = false;
            notifyAll();
        }
    }

    private void adjustLimit() {
        double excessShare = Math.min(MAX_COUNTED_NOISY_SHARE, noiseMeter.getAsDouble()) - targetNoisyShare;
        // Until the limit has first grown, delays come from code that is still being compiled, and touch few steps.
        isWarmingUp &= limit <= initialLimit;
        accumulatedExcess = Math.clamp(
                accumulatedExcess + excessShare, -MAX_COUNTED_NOISY_SHARE, isWarmingUp ? targetNoisyShare : MAX_EXCESS);
        boolean hasExcessNoise = excessShare > 0 && accumulatedExcess > 0;
        if (delayedCallCount > MAX_DELAYED_SHARE * callCount || hasExcessNoise) {
            // Otherwise the previous decrease has not yet taken effect.
            if (inFlightCount < limit + 1) {
                congestedLimit = isWarmingUp ? 0 : limit;
                slowIncreaseFactor = hasExcessNoise ? INCREASE_FACTOR_AFTER_NOISE : INCREASE_FACTOR;
                limit = Math.max(minLimit, limit * DECREASE_FACTOR);
            }
        } else if (excessShare <= 0 && accumulatedExcess <= 0 && hasReachedLimit) {
            // Well beyond the last congestion, that says nothing about the next one.
            double increaseFactor =
                    limit > congestedLimit * FAST_INCREASE_FACTOR ? FAST_INCREASE_FACTOR : slowIncreaseFactor;
            // A limit that was never reached is untested, and would admit a burst after the next delay. Only
            // completions can undo an increase, so it is no faster than they are.
            limit = Math.min(maxLimit, Math.min(limit * increaseFactor, limit + completionCount));
        }
    }
}
