package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rounds of one lockstep race, owned by the thread that runs it. No racer gets the reply to its read until every
 * other has read too, so a claim that reads and then writes has several winners wherever its probe is.
 *
 * <p>Racers may need different numbers of requests before the read, as when only one has to open a connection. So
 * while some racer is behind, a round releases only the replies that do not name the step.
 */
final class Lockstep {
    /** More than a connection set-up with authentication takes. */
    static final int MAX_CATCH_UP_ROUNDS = 32;

    private static final int MAX_BARRIER_TIMEOUTS_PER_RACE = 3;
    private static final int MAX_ROUNDS = 1000;

    private final Barrier barrier;
    private final Recorder recorder;
    private final Profile.Windows windows;
    private final SettleTime settleTime;
    private final List<HeldRacer> racers;
    private final List<HeldRacer> active;
    private final Map<Integer, RacerState> statesByDispatch = new HashMap<>();
    private int roundCount;
    private int catchUpRoundCount;
    private long catchUpStartNs;
    private boolean aligning = true;
    private boolean stepExchangeSeen;

    Lockstep(
            Barrier barrier,
            List<HeldRacer> racers,
            Recorder recorder,
            Profile.Windows windows,
            SettleTime settleTime) {
        this.barrier = barrier;
        this.racers = racers;
        this.recorder = recorder;
        this.windows = windows;
        this.settleTime = settleTime;
        active = new ArrayList<>(racers);
    }

    /** Releases the barrier and runs rounds until every racer has reported or timed out. Returns how many timed out. */
    int runRounds() throws InterruptedException {
        long deadlineNs = System.nanoTime() + windows.barrierTimeout().toNanos() * MAX_BARRIER_TIMEOUTS_PER_RACE;
        try {
            racers.forEach(held -> held.racer().setReplyHold(held.hold()));
            barrier.releaseRacers(racers.stream().map(HeldRacer::racer).toList());
            while (!active.isEmpty() && roundCount < MAX_ROUNDS && System.nanoTime() - deadlineNs < 0) {
                runRound();
            }
            if (!active.isEmpty()) {
                active.forEach(held -> statesByDispatch.put(held.racer().getDispatch(), RacerState.TIMED_OUT));
                recordRound();
            }
        } finally {
            HeldRacer.stopHolding(active);
        }
        return Collections.frequency(statesByDispatch.values(), RacerState.TIMED_OUT);
    }

    /** Returns whether the traffic of some racer has named the step. */
    boolean hasSeenStepExchange() {
        return stepExchangeSeen;
    }

    private void runRound() throws InterruptedException {
        Map<HeldRacer, RacerState> states = awaitSettledStates();
        stepExchangeSeen |= active.stream()
                .anyMatch(held -> held.hold().getState().stepExchanges().replyHeld());
        boolean catchingUp = needsCatchUp();
        if (!catchingUp) {
            catchUpRoundCount = 0;
        } else if (catchUpRoundCount++ == 0) {
            catchUpStartNs = System.nanoTime();
        } else if (hasCatchUpExpired()) {
            abandonCatchUp(states);
        }
        states.forEach((held, state) -> statesByDispatch.put(held.racer().getDispatch(), state));
        List<HeldRacer> waiting = selectRacers(states, Set.of(RacerState.REPLY_HELD));
        if (!waiting.isEmpty() || states.containsValue(RacerState.TIMED_OUT)) {
            recordRound();
        }
        HeldRacer.releaseReplies(waiting, !catchingUp);
        // The heartbeats of a racer that waits for a lock keep flowing.
        HeldRacer.releaseReplies(
                selectRacers(states, Set.of(RacerState.AWAITING_SERVICE)).stream()
                        .filter(held -> held.hold().getState().otherExchanges().replyHeld())
                        .toList(),
                false);
        List<HeldRacer> finished = selectRacers(states, Set.of(RacerState.REPORTED, RacerState.TIMED_OUT));
        HeldRacer.stopHolding(finished);
        active.removeAll(finished);
        if (waiting.isEmpty() && !active.isEmpty()) {
            barrier.getSignal().awaitChange(windows.serviceTimeout().toNanos());
        }
    }

    private Map<HeldRacer, RacerState> awaitSettledStates() throws InterruptedException {
        Map<HeldRacer, RacerState> states = HeldRacer.awaitStates(active, barrier.getSignal(), windows);
        if (!states.containsValue(RacerState.REPLY_HELD)) {
            return states;
        }
        Thread.sleep(needsCatchUp() ? SettleTime.MINIMUM : settleTime.getDuration());
        return HeldRacer.awaitStates(active, barrier.getSignal(), windows);
    }

    private boolean needsCatchUp() {
        return aligning
                && active.stream().anyMatch(HeldRacer::isBehind)
                && active.stream()
                        .anyMatch(held -> held.hold().getState().stepExchanges().replyHeld());
    }

    private boolean hasCatchUpExpired() {
        Duration timeout =
                catchUpRoundCount > MAX_CATCH_UP_ROUNDS ? windows.serviceTimeout() : windows.barrierTimeout();
        return System.nanoTime() - catchUpStartNs > timeout.toNanos();
    }

    /**
     * On a claim link, a racer that stays behind is retrying a lock that a held racer owns. On a shared link its traffic
     * may be nothing but heartbeats, so it leaves the proof.
     */
    private void abandonCatchUp(Map<HeldRacer, RacerState> states) {
        if (active.getFirst().links().hasClaimLink()) {
            aligning = false;
        } else {
            active.stream().filter(HeldRacer::isBehind).forEach(held -> states.put(held, RacerState.TIMED_OUT));
        }
    }

    private List<HeldRacer> selectRacers(Map<HeldRacer, RacerState> states, Set<RacerState> selected) {
        return active.stream()
                .filter(held -> selected.contains(states.get(held)))
                .toList();
    }

    private void recordRound() {
        Race race = barrier.getRace();
        recorder.recordEvent(new LockstepRound(race.step(), race.id(), ++roundCount, new TreeMap<>(statesByDispatch)));
    }
}
