package dev.effectcert.plan;

import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How long a scenario keeps its owner at the anchor or under its fault. The agent applies it, and the judge checks it.
 *
 * @param isContended whether the step is dispatched to the rival meanwhile
 * @param endsAtCompletion false if the owner's own timeouts must expire even though the workflow has completed
 */
public record ScenarioHold(Duration duration, boolean isContended, boolean endsAtCompletion) {

    /**
     * Returns the hold of a live owner at the gate. {@code takeoverTimeout} is only a lower bound of the lease, so only
     * {@code recoveryDeadline} is sure to outlast it.
     */
    public static ScenarioHold createForLiveOwner(Timings timings) {
        Duration stepTimeout = timings.stepTimeout();
        Duration stepOverrun = stepTimeout == null || stepTimeout.compareTo(timings.recoveryDeadline()) > 0
                ? Duration.ZERO
                : stepTimeout.multipliedBy(3).dividedBy(2);
        return new ScenarioHold(
                Collections.max(List.of(timings.recoveryDeadline(), Plan.computeOverrunTime(timings), stepOverrun)),
                true,
                true);
    }

    /**
     * Returns the hold at the gate after a restart of the rival or the services. Recovery at start-up may run after
     * readiness, and may only release the claim for a dispatch to take.
     */
    public static ScenarioHold createForRestart(Plan plan) {
        return new ScenarioHold(plan.getStartupRecoveryTime(), true, true);
    }

    /** Returns the hold of the scenario of kind {@code FAULT} with {@code fault}. A stop's also ends with its target. */
    public static ScenarioHold createForFault(Plan plan, Fault fault) {
        Timings timings = plan.getManifest().timings();
        boolean hasTakeover = timings.takeoverTimeout() != null;
        boolean hasLease = hasTakeover && !plan.getManifest().hasConnectionOwnership();
        boolean isAtGate = fault.anchor() == Fault.Anchor.AFTER_CLAIM;
        ScenarioHold untilTakeover = new ScenarioHold(timings.recoveryDeadline(), true, true);
        ScenarioHold pastTimeouts = new ScenarioHold(plan.getOverrunTime(), hasTakeover, false);
        ScenarioHold untilCompletion = new ScenarioHold(plan.getOverrunTime(), hasTakeover, true);
        return switch (fault.kind()) {
            // At the gate these also reveal a takeover or a lease that the manifest does not declare.
            case CRASH -> hasTakeover || isAtGate ? untilTakeover : pastTimeouts;
            case PAUSE -> hasLease || isAtGate ? untilTakeover : pastTimeouts;
            case PARTITION -> hasLease && holdsHeartbeats(fault) ? untilTakeover : pastTimeouts;
            case STOP -> isAtGate ? createForLiveOwner(timings) : untilCompletion;
            case LOST_REPLY, RESET -> hasTakeover ? untilTakeover : untilCompletion;
            case WITHHELD_ACK -> new ScenarioHold(timings.ackTimeout().plus(plan.getSettleTime()), hasTakeover, false);
        };
    }

    /**
     * Returns the least duration from {@code elapsed} on that outlasts each declared timeout or is at most a quarter of
     * it. A hold that ended in between would leave it open whether the timeout had expired.
     */
    public static Duration extendPastTimeouts(Plan plan, Duration elapsed) {
        Duration duration = elapsed;
        for (Duration timeout : Plan.listTimeouts(plan.getManifest().timings()).stream()
                .sorted()
                .toList()) {
            if (duration.compareTo(timeout.dividedBy(4)) > 0) {
                duration = Collections.max(List.of(duration, timeout.plus(plan.getSettleTime())));
            }
        }
        return duration;
    }

    private static boolean holdsHeartbeats(Fault fault) {
        Partition partition = fault.partition();
        return partition != null
                && partition.direction() != Partition.Direction.TO_HOST
                && (partition.target() == Partition.Target.SERVICES || partition.target() == Partition.Target.ALL);
    }
}
