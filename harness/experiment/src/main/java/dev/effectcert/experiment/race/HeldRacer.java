package dev.effectcert.experiment.race;

import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.plan.Profile;
import dev.effectcert.proxy.HoldState;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.proxy.RacedStep;
import dev.effectcert.proxy.ReplyHold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A racer whose replies the link proxy holds. */
record HeldRacer(Racer racer, HostLinks links, ReplyHold hold) {
    /** Shorter strings occur in unrelated traffic by chance. */
    private static final int MIN_NAME_LENGTH = 6;

    /**
     * What a racer is doing.
     *
     * @param remainingNs 0 if {@code state} is established; otherwise it will be after this long without a change
     */
    record Observation(RacerState state, long remainingNs) {}

    /** Starts holding the replies of {@code racers}. Their logical ids name the step, as do {@code harnessNames}. */
    static List<HeldRacer> holdReplies(
            List<Racer> racers, IntFunction<HostLinks> linksByHost, List<String> harnessNames, ChangeSignal signal) {
        RacedStep step = new RacedStep(
                Stream.concat(harnessNames.stream(), racers.stream().flatMap(racer -> racer.getLogicalId().stream()))
                        .filter(name -> name.length() >= MIN_NAME_LENGTH)
                        .collect(Collectors.toSet()));
        return applyConcurrently(racers, racer -> {
            HostLinks links = linksByHost.apply(racer.getHost());
            return links.holdReplies(step, signal::signalChange).thenApply(hold -> new HeldRacer(racer, links, hold));
        });
    }

    static void releaseReplies(List<HeldRacer> racers, boolean includeStepExchanges) {
        applyConcurrently(racers, held -> held.hold.releaseReplies(includeStepExchanges));
    }

    static void stopHolding(List<HeldRacer> racers) {
        racers.forEach(held -> held.racer.setReplyHold(null));
        applyConcurrently(racers, held -> held.links.stopHoldingReplies());
    }

    /** Waits until the state of every racer is established, and returns those states. */
    static Map<HeldRacer, RacerState> awaitStates(List<HeldRacer> racers, ChangeSignal signal, Profile.Windows windows)
            throws InterruptedException {
        // A racer that keeps sending without a reply would otherwise restart its timeout forever.
        long deadlineNs = System.nanoTime()
                + windows.barrierTimeout().plus(windows.serviceTimeout()).toNanos();
        while (true) {
            Map<HeldRacer, RacerState> states = new HashMap<>();
            long waitNs = Long.MAX_VALUE;
            for (HeldRacer held : racers) {
                Observation observation = held.observeState(windows);
                boolean established = observation.remainingNs() <= 0;
                states.put(held, established ? observation.state() : RacerState.TIMED_OUT);
                waitNs = established ? waitNs : Math.min(waitNs, observation.remainingNs());
            }
            if (waitNs == Long.MAX_VALUE || System.nanoTime() - deadlineNs > 0) {
                return states;
            }
            signal.awaitChange(waitNs);
        }
    }

    /** Returns whether the racer waits for a reply, but has not reached an exchange that names the step. */
    boolean isBehind() {
        HoldState state = hold.getState();
        return state.otherExchanges().replyHeld()
                && !state.stepExchanges().replyHeld()
                && !state.stepExchanges().requestPending();
    }

    private Observation observeState(Profile.Windows windows) {
        if (racer.hasReported()) {
            return new Observation(RacerState.REPORTED, 0);
        }
        HoldState state = hold.getState();
        // The reply to a heartbeat does not stand in for that to a pending step request.
        if (state.hasHeldReply() && !state.stepExchanges().requestPending()) {
            return new Observation(RacerState.REPLY_HELD, 0);
        }
        long waitedNs = System.nanoTime() - state.waitStartNs();
        if (state.hasPendingRequest() && waitedNs < windows.barrierTimeout().toNanos()) {
            RacerState result = state.stepExchanges().replyHeld() ? RacerState.REPLY_HELD : RacerState.AWAITING_SERVICE;
            return new Observation(result, windows.serviceTimeout().toNanos() - waitedNs);
        }
        return new Observation(RacerState.TIMED_OUT, windows.barrierTimeout().toNanos() - waitedNs);
    }

    private static <T, R> List<R> applyConcurrently(List<T> inputs, Function<T, CompletableFuture<R>> operation) {
        List<CompletableFuture<R>> results = inputs.stream().map(operation).toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
