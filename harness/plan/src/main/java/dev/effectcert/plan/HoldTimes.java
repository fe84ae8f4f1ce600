package dev.effectcert.plan;

import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The durations of an experiment, which all derive from the engine's declared timings. */
public record HoldTimes(Plan plan) {
    /** Returns a hold that stays far below every declared timeout, even if it ends late. */
    public Duration getBriefHold() {
        return plan.getSettleTime().dividedBy(2);
    }

    /** Returns the longest hold that ends no declared timeout. */
    public Duration getSettleTime() {
        return plan.getSettleTime();
    }

    /** Returns how long the workflows of a round get to reach their points, once the first ack or message is held. */
    public Duration getParkingTime() {
        return plan.getSettleTime().multipliedBy(3).dividedBy(4);
    }

    /** Returns the time that a healthy host gets to react. */
    public Duration getReactionTime() {
        return plan.getStallThreshold();
    }

    /** Returns a time within which a live owner renews its lease, unless a step that long would near {@code stepTimeout}. */
    public Duration getHeartbeatTime() {
        Duration time = Objects.requireNonNullElse(
                        getTimings().takeoverTimeout(), getTimings().ackTimeout())
                .plus(plan.getSettleTime());
        return limitStepHold(time);
    }

    /** Returns the heartbeat time, or half of the longest possible lease. An owner that declares a shorter lease renews only that often. */
    public Duration getRenewalBound() {
        return Collections.max(
                List.of(getHeartbeatTime(), limitStepHold(getLeaseBound().dividedBy(2))));
    }

    /** Returns a hold that outlasts a sibling's by the heartbeat time, unless a step that long would near {@code stepTimeout}. */
    public Duration getSecondBranchHold() {
        return Collections.max(
                List.of(getHeartbeatTime(), limitStepHold(getHeartbeatTime().multipliedBy(2))));
    }

    private Duration limitStepHold(Duration hold) {
        Duration stepTimeout = getTimings().stepTimeout();
        return stepTimeout != null && hold.plus(getReactionTime()).compareTo(stepTimeout) > 0
                ? stepTimeout.dividedBy(4)
                : hold;
    }

    /**
     * Returns a time in which a lease of the declared length expires, an ack times out, and a host reacts to that. A lease that is renewed halfway lasts
     * twice {@code takeoverTimeout}, but none outlasts {@code recoveryDeadline}.
     */
    public Duration getExpiryTime() {
        Duration expiry = plan.getOverrunTime().plus(getReactionTime());
        Duration takeoverTimeout = getTimings().takeoverTimeout();
        if (takeoverTimeout == null) {
            return expiry;
        }
        Duration wholeLease = Collections.min(List.of(
                takeoverTimeout.multipliedBy(2).plus(getSettleTime()),
                getTimings().recoveryDeadline()));
        return Collections.max(List.of(expiry, wholeLease));
    }

    /**
     * Returns a time that outlasts the real lease and the scan that finds it expired. The expiry time need not, since {@code takeoverTimeout}
     * and {@code sessionTimeout} are only lower bounds.
     */
    public Duration getLeaseBound() {
        boolean hasExpiry =
                getTimings().takeoverTimeout() != null || getTimings().sessionTimeout() != null;
        return hasExpiry ? getHoldTimeout() : getExpiryTime();
    }

    /**
     * Returns the time after its effect in which the judge comes to regard a step as settled. That takes {@code takeoverTimeout}, or
     * without one {@code recoveryDeadline}. Only effectively-once excuses a repeat of an unsettled step.
     */
    public Duration getSettlementHold() {
        return plan.getManifest().guarantee() == Guarantee.EFFECTIVELY_ONCE
                        && getTimings().takeoverTimeout() == null
                ? Collections.max(
                        List.of(getExpiryTime(), getTimings().recoveryDeadline().plus(getReactionTime())))
                : getExpiryTime();
    }

    /** Returns the age of the first effect at the point in a wait. That step is then settled, and any recovery that takes the wait for an orphan has begun. */
    public Duration getWaitPointTime(@Nullable WaitKind kind) {
        return switch (kind) {
            case null -> Duration.ZERO;
            case SHORT_TIMER -> Duration.ZERO;
            case TICK -> getSettlementHold();
            case SIGNAL, LONG_TIMER -> Collections.max(List.of(getSettlementHold(), getHoldTimeout()));
        };
    }

    /** Returns how long a schedule outlives its last fault. Its deletion cancels a late duplicate, which no quiet window can then show. */
    public Duration getScheduleHorizon() {
        return getTimings().redeliveryHorizon().plus(getReactionTime());
    }

    /** Returns the longer of the wait time and the time until the point in that wait. */
    public Duration getLongestWait(@Nullable WaitKind kind) {
        return Collections.max(List.of(getWaitTime(kind), getWaitPointTime(kind)));
    }

    /** Returns the expiry time, or a quarter of {@code stepTimeout} if that is shorter. */
    public Duration getHoldBelowStepTimeout() {
        Duration stepTimeout = getTimings().stepTimeout();
        return stepTimeout == null
                ? getExpiryTime()
                : Collections.min(List.of(getExpiryTime(), stepTimeout.dividedBy(4)));
    }

    /** Returns the timeout of every wait for the engine while an action is in effect. */
    public Duration getHoldTimeout() {
        return Collections.max(List.of(plan.getLiveOwnerHold(), getExpiryTime()));
    }

    /** Returns the timeout of a wait for the engine's retries to run out. No manifest declares how long they take. */
    public Duration getRetryTimeout() {
        return Collections.max(List.of(getHoldTimeout(), Duration.ofMinutes(1)));
    }

    /** Returns the delay of a timer or the period of a schedule. A long timer is still running at the point in its wait. */
    public Duration getWaitTime(@Nullable WaitKind kind) {
        return switch (kind) {
            case null -> Duration.ZERO;
            case SIGNAL -> Duration.ZERO;
            case SHORT_TIMER -> getReactionTime();
            // The judge allows a timer to be one reaction time early.
            case LONG_TIMER -> getWaitPointTime(kind).plus(getReactionTime().multipliedBy(2));
            case TICK -> TickPeriods.choosePeriod(getTimings());
        };
    }

    /** Returns whether a hold of {@code elapsed} either outlasts each declared timeout or stays far below it. */
    public boolean isUnambiguous(Duration elapsed) {
        return Plan.listTimeouts(getTimings()).stream()
                .allMatch(timeout -> elapsed.compareTo(timeout.dividedBy(4)) <= 0
                        || elapsed.compareTo(timeout.plus(getSettleTime())) >= 0);
    }

    public Timings getTimings() {
        return plan.getManifest().timings();
    }
}
