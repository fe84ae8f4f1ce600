package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.Optional;
import java.util.stream.Stream;

/** The executor's completion write was held for all of {@code takeoverTimeout}, or of {@code ackTimeout} if there is no takeover. */
final class StoreTimeoutRule implements LossRule {
    private static final Loss.Type TYPE = CommitDoubtRule.TYPE.toAvoidable();

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        EngineTimeouts timeouts = handover.timeouts();
        long requiredNs = timeouts.hasTakeover() ? timeouts.takeoverNs() : timeouts.ackNs();
        return handover.owner()
                .streamHolds()
                .filter(hold -> hold.period().getLengthNs() >= requiredNs)
                .filter(hold -> hold.kind() != Kind.PAUSE || !timeouts.hasConnectionOwnership())
                .flatMap(hold ->
                        findTimeout(handover, TYPE, hold, handover.findCommitPeriod(), timeouts.stallNs()).stream());
    }

    /** Finds the loss of a write in {@code commit} that {@code cause} delays by its timeout of {@code timeoutNs}. */
    static Optional<Loss> findTimeout(
            Handover handover, Loss.Type type, Disturbance cause, TimeRange commit, long timeoutNs) {
        TimeRange period = cause.period();
        long failureNs = Math.max(period.minNs(), commit.minNs()) + timeoutNs;
        if (period.minNs() > commit.maxNs() || failureNs > period.maxNs()) {
            return Optional.empty();
        }
        // A paused owner notices nothing, and one that is cut off cannot release the step. The end is recorded late.
        boolean waitsForEnd = cause.kind() == Kind.PAUSE || (handover.needsProof() && !handover.isRerunByOwner());
        long endNs = period.maxNs() - handover.timeouts().stallNs();
        return Optional.of(handover.createLoss(type, waitsForEnd ? Math.max(failureNs, endNs) : failureNs, cause));
    }
}
