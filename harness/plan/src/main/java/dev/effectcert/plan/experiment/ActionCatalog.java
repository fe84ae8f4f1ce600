package dev.effectcert.plan.experiment;

import static dev.effectcert.plan.experiment.Release.AT_ONCE;
import static dev.effectcert.plan.experiment.Release.COMPLETION;
import static dev.effectcert.plan.experiment.Release.NEXT_STEP_AT_GATE;
import static dev.effectcert.plan.experiment.Release.PAST_TIMEOUTS;
import static dev.effectcert.plan.experiment.Release.SUCCESSOR_AT_GATE;

import dev.effectcert.plan.experiment.Point.Kind;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.stream.Stream;

/** Says which actions apply at a point, and with which releases. */
final class ActionCatalog {
    private final boolean hasServices;
    private final boolean hasTakeover;
    private final boolean hasLease;
    private final boolean isDisplacedByHold;
    private final boolean hasRetries;

    ActionCatalog(Manifest manifest) {
        hasServices = !manifest.services().isEmpty();
        hasTakeover = manifest.timings().takeoverTimeout() != null;
        hasLease = hasTakeover && !manifest.hasConnectionOwnership();
        isDisplacedByHold = hasLease || manifest.timings().sessionTimeout() != null;
        hasRetries = manifest.capabilities().contains(Capability.STEP_RETRIES);
    }

    boolean hasLease() {
        return hasLease;
    }

    /** Returns whether an owner that is unreachable for long enough loses its step. */
    boolean isDisplacedByHold() {
        return isDisplacedByHold;
    }

    List<Injection> listInjections(WorkflowShape workflow, List<Point> points) {
        return points.stream()
                .flatMap(point -> Stream.of(ActionKind.values())
                        .filter(action -> isApplicable(action, point.kind()))
                        .flatMap(action -> listReleases(action, point).stream()
                                .map(release -> new Injection(point, action, release))))
                .filter(injection ->
                        injection.release() != NEXT_STEP_AT_GATE || hasNextGate(workflow, injection.point()))
                .toList();
    }

    /** The partition holds a reply, the reset loses it, and the host's retry arrives only after the other hosts have made progress. */
    static Stream<List<Injection>> streamLateRetries(List<Point> points, Release release) {
        return points.stream()
                .filter(point -> point.kind() == Kind.REPLY)
                .map(point -> List.of(
                        new Injection(point, ActionKind.PARTITION_HOST, release),
                        new Injection(Point.PREVIOUS_FAULT, ActionKind.RESET_CONNECTIONS, AT_ONCE)));
    }

    private boolean isApplicable(ActionKind action, Kind kind) {
        boolean isInFlight = kind.isMessage() || kind == Kind.GATE || kind == Kind.EFFECT || kind == Kind.WAIT;
        return switch (action) {
            case DELAY_MESSAGE, DROP_MESSAGE -> kind.isMessage();
            case RACE_POLLS, STAGGER_POLLS, OCCUPY_WORKERS, SATURATE_HOST -> kind == Kind.SUBMISSION;
            case STOP_HOST, PAUSE_HOST, PARTITION_HOST, RESET_CONNECTIONS -> isInFlight;
            case CRASH_HOST -> isInFlight || kind == Kind.COMPLETION;
            case CRASH_SERVICES -> hasServices && (isInFlight || kind == Kind.COMPLETION);
            case SUBMIT_AGAIN -> isInFlight || kind == Kind.SUBMISSION || kind == Kind.COMPLETION;
            case DISPATCH_TO_RIVALS -> kind == Kind.GATE || kind == Kind.EFFECT || kind == Kind.COMPLETION;
            case DROP_NEXT_REQUESTS, RESTART_OTHER_HOST, HOLD_STEP -> kind == Kind.GATE;
            case ANSWER_UNAVAILABLE, ANSWER_TOO_MANY_REQUESTS, CLOSE_RECEIVER_CONNECTION, EXHAUST_RETRIES ->
                kind == Kind.ATTEMPT;
            case DROP_ACK, WITHHOLD_ACK, WITHHOLD_ALL_ACKS -> kind == Kind.EFFECT;
            // ClockExperiments lists these, since they share a cell and may not join other faults.
            case SKEW_CLOCK_AHEAD, SKEW_CLOCK_BEHIND, SKEW_OTHER_CLOCK_AHEAD, JUMP_WALL_CLOCKS, JUMP_ALL_CLOCKS ->
                false;
            // MemberEnumerator lists these.
            case CRASH_MEMBER,
                    PAUSE_MEMBER,
                    PAUSE_RECOVERED_MEMBER,
                    ISOLATE_MEMBER,
                    HOLD_MEMBER_LINKS,
                    CRASH_UNREPLICATED_MEMBER,
                    FAIL_OVER_UNREPLICATED_MEMBER -> false;
            case FAIL_BODY -> hasRetries && kind == Kind.GATE;
            // Only PowerLossEnumerator needs it.
            case CRASH_SYNCING_SERVICES -> false;
            // CapabilityEnumerator chooses their points.
            case CRASH_ALL_HOSTS, SEND_SIGNAL -> false;
            // UpgradeExperiments lists these.
            case UPGRADE_HOST, UPGRADE_OTHER_HOST, UPGRADE_ALL_HOSTS, CRASH_AND_UPGRADE_ALL_HOSTS -> false;
            // StoreErrorEnumerator lists these.
            case REJECT_REQUEST, REJECT_NEXT_REQUEST, REJECT_EQUAL_REQUESTS, REJECT_ALL_REQUESTS, STOP_ALL_HOSTS ->
                false;
            // FaultSequences adds these after another fault.
            case HOLD_STEP_ON_EVERY_HOST, SUBMIT_TO_OTHER_HOST -> false;
            // It is a scenario.
            case RACE_MEMBERS -> false;
            // Only ClaimsAheadScenarios needs these.
            case PAUSE_OTHER_HOSTS, NO_FAULT -> false;
            // Scenarios use these in place of the faults at traced messages.
            case STOP_HOST_BEFORE_ACK,
                    STOP_OTHER_HOST,
                    PARTITION_FROM_ALL,
                    PARTITION_FROM_PEERS,
                    HOLD_INCOMING_TRAFFIC,
                    HOLD_SERVICE_REQUESTS,
                    HOLD_RECEIVER_REQUESTS,
                    LOSE_REPLIES -> false;
        };
    }

    private List<Release> listReleases(ActionKind action, Point point) {
        return switch (action) {
            case DELAY_MESSAGE, PAUSE_HOST ->
                isDisplacedByHold ? List.of(SUCCESSOR_AT_GATE, NEXT_STEP_AT_GATE, COMPLETION) : List.of(PAST_TIMEOUTS);
            case PARTITION_HOST -> List.of(isDisplacedByHold ? SUCCESSOR_AT_GATE : PAST_TIMEOUTS);
            case CRASH_HOST ->
                hasTakeover && point.kind() != Kind.COMPLETION ? List.of(AT_ONCE, SUCCESSOR_AT_GATE) : List.of(AT_ONCE);
            case STOP_HOST -> List.of(SUCCESSOR_AT_GATE);
            case HOLD_STEP -> List.of(COMPLETION);
            case RACE_POLLS, STAGGER_POLLS, CRASH_SERVICES -> List.of(AT_ONCE, PAST_TIMEOUTS);
            case WITHHOLD_ACK, OCCUPY_WORKERS, SATURATE_HOST -> List.of(PAST_TIMEOUTS);
            default -> List.of(AT_ONCE);
        };
    }

    /** The messages that complete a step follow its effect, and so already count towards the next step. */
    private static boolean hasNextGate(WorkflowShape workflow, Point point) {
        return point.step() < workflow.lastTestedStep() + (point.kind().isMessage() ? 1 : 0);
    }
}
