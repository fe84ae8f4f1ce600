package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Certainty;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * The question that each {@link LossRule} answers: could {@code owner} have lost the step to {@code successor}?
 *
 * @param continuesWorkflow whether {@code owner} may have kept the workflow's lease from the previous step
 * @param claimNs the earliest claim of {@code owner}, given its predecessors' losses
 * @param deadlineNs when the first of the later executions began
 * @param successor null if the step was abandoned
 */
record Handover(
        Ownership owner,
        boolean continuesWorkflow,
        long claimNs,
        long deadlineNs,
        @Nullable Sender successor,
        EngineTimeouts timeouts,
        Certainty certainty) {
    /** Returns whether the owner itself ran the step again, for which it needs no claim. */
    boolean isRerunByOwner() {
        return owner.executor().equals(successor);
    }

    boolean needsProof() {
        return certainty == Certainty.PROVEN;
    }

    /** Returns by how much a record is taken to have followed its event. */
    long getRecordDelayNs() {
        return timeouts.getRecordDelayNs(certainty);
    }

    /** Returns the period in which the owner was recording the step's completion, or all of an abandoned execution. */
    TimeRange findCommitPeriod() {
        long startNs = owner.attemptTimesNs().isEmpty()
                ? claimNs
                : Math.max(claimNs, owner.attemptTimesNs().getFirst());
        return new TimeRange(startNs, owner.findHealthyPeriodEndNs(timeouts.stallNs()));
    }

    /** Returns when a lease ends that {@code cause} keeps from being renewed. An owner renews it before half is used. */
    long findLeaseExpiryNs(Fact cause) {
        return Math.max(claimNs + timeouts.takeoverNs(), cause.getStartNs() + timeouts.takeoverNs() / 2);
    }

    /** Returns when the owner can act on a timeout at {@code timeNs}, which it does not notice while it is paused. */
    long findResumptionNs(long timeNs) {
        return owner.streamDisturbances(Kind.PAUSE)
                .filter(pause -> pause.getStartNs() + timeouts.stallNs() <= timeNs)
                .mapToLong(pause -> pause.getEndNs() - getRecordDelayNs())
                .reduce(timeNs, Math::max);
    }

    /**
     * A displaced owner goes on once it can. One that shows later may have claimed the step after {@code loss}.
     *
     * @param outboxDelayNs how long the engine's outbox has been seen to wait after a restart
     */
    boolean showsInTime(Loss loss, long outboxDelayNs) {
        // A loss that waits for the owner's own gate to open says nothing about how late the owner was.
        long releaseNs =
                Math.max(needsProof() ? claimNs : loss.timeNs(), loss.cause().getEndNs());
        // An owner that an experiment stopped short of the body may have requests left, and need to reconnect.
        boolean wasIntercepted = owner.heldMessages().stream()
                .anyMatch(hold -> claimNs < hold.getStartNs() && hold.getStartNs() < loss.timeNs());
        boolean mayBeReconnecting = wasIntercepted
                && owner.streamDisturbances(Kind.SERVICE_OUTAGE, Kind.BROKEN_LINK, Kind.CLOSED_LINK, Kind.CLOSED_HOLD)
                        .filter(cause ->
                                claimNs <= cause.getStartNs() && cause.getStartNs() <= releaseNs + timeouts.stallNs())
                        .anyMatch(cause -> owner.measureIdleNs(cause.getEndNs()) <= timeouts.recoveryNs());
        long limitNs = wasIntercepted ? timeouts.getSettlementNs() / 2 : timeouts.stallNs();
        return owner.attemptTimesNs().isEmpty()
                || mayBeReconnecting
                || (owner.isInferred()
                        ? owner.measureIdleNs(Math.min(releaseNs, owner.exitNs()))
                                <= outboxDelayNs + timeouts.recoveryNs()
                        : owner.measureIdleNs(releaseNs) <= limitNs);
    }

    /** Creates a loss at {@code timeNs}, or at the claim if that is later. */
    Loss createLoss(Loss.Type type, long timeNs, Fact cause) {
        long lossNs = Math.max(claimNs, timeNs);
        return new Loss(type, owner.executor(), lossNs, lossNs, cause);
    }
}
