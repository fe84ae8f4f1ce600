package dev.effectcert.plan;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How long the holds of one injection must last unless a successor appears. The interpreter holds for that long, and the judge looks
 * for it in the records.
 *
 * @param faultHold from the application of the action until a release that awaits no event
 * @param ownerHold from that application until a live owner leaves its gate
 */
public record RequiredHolds(Duration faultHold, Duration ownerHold) {
    public static RequiredHolds forInjection(HoldTimes times, Experiment experiment, int index) {
        return new RequiredHolds(
                computeFaultHold(times, experiment.injections().get(index)),
                computeOwnerHold(times, experiment, index));
    }

    private static Duration computeFaultHold(HoldTimes times, Injection injection) {
        return switch (injection.release()) {
            case PAST_TIMEOUTS -> mustOutlastLease(times, injection) ? times.getLeaseBound() : times.getExpiryTime();
            case BELOW_STEP_TIMEOUT -> times.getHoldBelowStepTimeout();
            case RECOVERY_DEADLINE -> times.getHoldTimeout();
            case AT_ONCE,
                    LAST_RETRY,
                    SUCCESSOR_AT_GATE,
                    SUCCESSOR_AT_EFFECT,
                    NEXT_STEP_AT_GATE,
                    NEXT_POINT,
                    COMPLETION -> Duration.ZERO;
        };
    }

    private static boolean mustOutlastLease(HoldTimes times, Injection injection) {
        Manifest manifest = times.plan().getManifest();
        return injection.point().kind() != Point.Kind.COMPLETION
                && switch (injection.action()) {
                    // These must outlast ackTimeout.
                    case WITHHOLD_ACK, STOP_HOST_BEFORE_ACK, HOLD_RECEIVER_REQUESTS -> false;
                    // It is only the hold of its owner.
                    case HOLD_STEP -> false;
                    case DELAY_MESSAGE, PAUSE_HOST, PARTITION_HOST, PARTITION_FROM_ALL, HOLD_SERVICE_REQUESTS ->
                        !manifest.hasConnectionOwnership() || manifest.timings().sessionTimeout() != null;
                    default -> true;
                };
    }

    /**
     * A fault can end the renewals of a live owner, and only a takeover shows that. After any fault but the last, that wait would
     * delay the next one.
     */
    private static Duration computeOwnerHold(HoldTimes times, Experiment experiment, int index) {
        Injection injection = experiment.injections().get(index);
        // The previous build can have a lease even if the new one has none.
        Duration leaseBound = experiment.hasUpgrade() ? times.getHoldTimeout() : times.getLeaseBound();
        if (injection.action() == ActionKind.HOLD_STEP && injection.release() == Release.PAST_TIMEOUTS) {
            return injection.point().computeLatestGate() > 0
                    ? Collections.max(List.of(leaseBound, times.getSettlementHold()))
                    : leaseBound;
        }
        boolean isObserved = index == experiment.injections().size() - 1
                && !injection.release().awaitsEvent()
                && !opensGateAtOnce(injection.action());
        return isObserved ? leaseBound : Duration.ZERO;
    }

    /** The owner continues into these faults. */
    private static boolean opensGateAtOnce(ActionKind action) {
        return switch (action) {
            case PARTITION_FROM_ALL,
                    PARTITION_FROM_PEERS,
                    HOLD_INCOMING_TRAFFIC,
                    HOLD_SERVICE_REQUESTS,
                    HOLD_RECEIVER_REQUESTS,
                    LOSE_REPLIES,
                    HOLD_MEMBER_LINKS,
                    CRASH_SYNCING_SERVICES,
                    FAIL_BODY -> true;
            default -> action.crashesAfterHold();
        };
    }
}
