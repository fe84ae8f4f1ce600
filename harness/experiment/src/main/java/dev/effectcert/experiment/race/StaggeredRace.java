package dev.effectcert.experiment.race;

import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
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
            // Without a winner, the step belongs to a held follower and cannot complete.
            boolean hasWinner = releaseUntilWin(leader, followers);
            if (barrier.getRace().order() == Race.Order.AFTER_COMPLETION && hasWinner) {
                Waits.awaitCompletion(completion.get(), completionTimeout);
            }
        } finally {
            HeldRacer.stopHolding(followers);
        }
        if (heldAtBarrier) {
            barrier.releaseRacers(followerRacers);
        }
    }

    /** A follower at a later reply may have written its claim or own a lock, and then replaces the leader. Returns whether a racer has won. */
    private boolean releaseUntilWin(Racer leader, List<HeldRacer> followers) throws InterruptedException {
        Race race = barrier.getRace();
        List<Racer> released = new ArrayList<>(List.of(leader));
        BooleanSupplier hasWinner = () -> leader.hasWon()
                || followers.stream().anyMatch(follower -> follower.racer().hasWon());
        for (int index = followers.size() - 1;
                race.computeHeldReply(index) > race.heldReply() && !hasWinner.getAsBoolean();
                index--) {
            HeldRacer.stopHolding(List.of(followers.get(index)));
            released.add(followers.get(index).racer());
            barrier.getSignal()
                    .waitUntil(
                            () -> hasWinner.getAsBoolean() || released.stream().allMatch(Racer::hasReported),
                            leaderTimeout.dividedBy(index == 1 ? 1 : followers.size()));
        }
        return hasWinner.getAsBoolean();
    }

    private void advanceToHeldReply(List<HeldRacer> followers) throws InterruptedException {
        Race race = barrier.getRace();
        List<HeldRacer> advancing = new ArrayList<>(followers);
        for (int ordinal = 1; awaitCountedReplies(advancing).containsValue(RacerState.REPLY_HELD); ordinal++) {
            int reachedOrdinal = ordinal;
            advancing.removeIf(follower -> race.computeHeldReply(followers.indexOf(follower)) == reachedOrdinal);
            HeldRacer.releaseReplies(advancing, true);
        }
        // A winner must be able to renew its lease.
        HeldRacer.stopHolding(followers.stream()
                .filter(follower -> follower.racer().hasReported())
                .toList());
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
