package dev.effectcert.evidence.event;

import java.util.List;
import java.util.Map;

/** Dispatches, claims, gates and the barrier. A {@code dispatch} number is unique within its agent. */
public sealed interface ClaimEvent extends Event {

    /**
     * Recorded before the dispatch request is sent.
     *
     * @param race -1 for a dispatch outside a race, whose claim entry is answered at once
     */
    record Dispatched(int step, int dispatch, int host, int race) implements ClaimEvent {}

    /** The executor is parked from this record until a {@link BarrierReleased} names its dispatch. */
    record ClaimEntered(int step, int dispatch, Sender sender, String logicalId) implements ClaimEvent {}

    /**
     * Recorded before the parked {@code dispatches}, whose connections are still open, are answered.
     *
     * @param timedOut whether the barrier timed out waiting for the other executors
     */
    record BarrierReleased(int step, int race, List<Integer> dispatches, boolean timedOut) implements ClaimEvent {}

    /**
     * Recorded when the links have settled, before the held replies are released.
     *
     * @param round from 1
     * @param racers the state of every released dispatch
     */
    record LockstepRound(int step, int race, int round, Map<Integer, RacerState> racers) implements ClaimEvent {}

    /**
     * Recorded before the claim result is answered.
     *
     * @param awaitedReply in a lockstep race, whether the result waited for a held reply: the racer's last exchange that
     *     named the step had been answered, and that reply released, before the result arrived
     */
    record ClaimReported(int step, int dispatch, Sender sender, boolean won, boolean awaitedReply)
            implements ClaimEvent {}

    /** The body of a gated step is running. Only a step's first execution is ever held. */
    record GateEntered(int step, Sender sender, String executionId) implements ClaimEvent {}

    /** Recorded before a held gate entry is answered. The time since the entry is a stall that the harness caused. */
    record GateOpened(int step, Sender sender, String executionId) implements ClaimEvent {}

    /** Recorded before a gate entry is answered with 409. That run of the body must end without an effect. */
    record BodyFailed(int step, Sender sender, String executionId) implements ClaimEvent {}

    enum RacerState {
        REPLY_HELD,
        /** The racer has sent a request that the service has not answered in time, as when it waits for a lock. */
        AWAITING_SERVICE,
        REPORTED,
        /** The racer neither sent a request nor reported in time, and is removed from the proof. */
        TIMED_OUT
    }

    int step();
}
