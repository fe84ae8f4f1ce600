package dev.effectcert.experiment.race;

import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Holds the followers of a race, at the barrier or at one of their replies, while the leader claims or completes the
 * step. They then act on what they read before. The thread that runs the race owns it.
 */
final class StaggeredRace {
    private final Barrier barrier;
    private final Profile.Windows windows;
    private final Duration leaderTimeout;
    private final Duration completionTimeout;
    private final boolean claimsNameStep;

    /** If {@code claimsNameStep}, only the exchanges that name the step count toward {@link Race#heldReply}. */
    StaggeredRace(Barrier barrier, Plan plan, boolean claimsNameStep) {
        this.claimsNameStep = claimsNameStep;
        this.barrier = barrier;
        windows = plan.getProfile().windows();
        // A follower that is held at a reply may own a lock that the leader needs, or a lease that must not expire.
        leaderTimeout = barrier.getRace().heldReply() == 0
                ? windows.barrierTimeout()
                : plan.getStallThreshold().dividedBy(2);
        // A leader that has won is rarely blocked, and needs several synchronous writes. Only its own lease limits the
        // wait.
        Duration takeoverTimeout = plan.getManifest().timings().takeoverTimeout();
        completionTimeout = barrier.getRace().heldReply() == 0 || takeoverTimeout == null
                ? windows.barrierTimeout()
                : Collections.min(List.of(windows.barrierTimeout(), takeoverTimeout.dividedBy(2)));
    }

    /** Runs the race. {@code completion} starts waiting for the workflow, and is called at most once. */
    void releaseInOrder(Racer leader, List<HeldRacer> followers, Supplier<Future<Boolean>> completion)
            throws InterruptedException {
        List<Racer> followerRacers = followers.stream().map(HeldRacer::racer).toList();
        boolean heldAtBarrier = barrier.getRace().heldReply() == 0;
        try {
            if (heldAtBarrier) {
                HeldRacer.stopHolding(followers);
            } else {
                barrier.releaseRacers(followerRacers);
                advanceToHeldReply(followers);
            }
            barrier.releaseRacers(List.of(leader));
            barrier.getSignal().waitUntil(leader::hasReported, leaderTimeout);
            // After a lost claim, the step belongs to a held follower and cannot complete.
            if (barrier.getRace().order() == Race.Order.AFTER_COMPLETION && leader.hasWon()) {
                Waits.awaitCompletion(completion.get(), completionTimeout);
            }
        } finally {
            HeldRacer.stopHolding(followers);
        }
        if (heldAtBarrier) {
            barrier.releaseRacers(followerRacers);
        }
    }

    private void advanceToHeldReply(List<HeldRacer> followers) throws InterruptedException {
        Map<HeldRacer, RacerState> states = awaitCountedReplies(followers);
        for (int ordinal = 1;
                ordinal < barrier.getRace().heldReply() && states.containsValue(RacerState.REPLY_HELD);
                ordinal++) {
            HeldRacer.releaseReplies(followers, true);
            states = awaitCountedReplies(followers);
        }
    }

    /** Releases the replies to pool checks, BEGIN and the like, whose number differs from one claim to the next. */
    private Map<HeldRacer, RacerState> awaitCountedReplies(List<HeldRacer> followers) throws InterruptedException {
        for (int roundCount = 0; ; roundCount++) {
            Map<HeldRacer, RacerState> states = HeldRacer.awaitStates(followers, barrier.getSignal(), windows);
            List<HeldRacer> behind =
                    followers.stream().filter(HeldRacer::isBehind).toList();
            if (!claimsNameStep || behind.isEmpty() || roundCount == Lockstep.MAX_CATCH_UP_ROUNDS) {
                return states;
            }
            HeldRacer.releaseReplies(behind, false);
        }
    }
}
