package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Category;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * The question that each rule answers: could {@code owner} have lost the step to {@code successor}?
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
        Premises premises) {

    Handover withOwner(Ownership newOwner) {
        return new Handover(newOwner, continuesWorkflow, claimNs, deadlineNs, successor, premises);
    }

    EngineTimeouts timeouts() {
        return premises.timeouts();
    }

    OwnershipModel model() {
        return premises.model();
    }

    boolean needsProof() {
        return premises.needsProof();
    }

    /** Returns whether the owner itself ran the step again, for which it needs no claim. */
    boolean isRerunByOwner() {
        return owner.executor().equals(successor);
    }

    /** Returns when the step may run again, if a connection ended at the start of {@code cause}. */
    long findRerunNs(Fact cause) {
        return model().findRerunNs(this, cause);
    }

    /** Returns the period in which the owner was recording the step's completion, or all of an abandoned execution. */
    TimeRange findCommitPeriod() {
        long startNs = owner.activity().hasAttempts()
                ? Math.max(claimNs, owner.activity().attemptTimesNs().getFirst())
                : claimNs;
        return new TimeRange(startNs, owner.findHealthyPeriodEndNs(timeouts().stallNs()));
    }

    /** Returns when a lease of {@code timeoutNs} ends that {@code cause} keeps from being renewed. */
    long findExpiryNs(Fact cause, long timeoutNs) {
        return Math.max(claimNs + timeoutNs, cause.getStartNs() + Tolerances.getRenewalIntervalNs(timeoutNs));
    }

    /** Returns the earliest claim while the owner was running. An aged lease excuses no step that a displaced owner went on to. */
    long findOwnClaimNs() {
        // A fault's start is recorded before it is applied.
        return owner.streamFacts(Kind.PAUSE)
                .filter(pause -> pause.getStartNs() + timeouts().stallNs() <= claimNs
                        && !owner.claim().isPolling(claimNs))
                .mapToLong(pause -> Math.min(pause.getEndNs(), owner.getStartNs()))
                .reduce(Math.max(claimNs, owner.claim().dependencyNs()), Math::max);
    }

    /** Returns when the owner can act on a timeout at {@code timeNs}, which it does not notice while it is paused. */
    long findResumptionNs(long timeNs) {
        return owner.streamFacts(Kind.PAUSE)
                .filter(pause -> pause.getStartNs() + timeouts().stallNs() <= timeNs)
                .mapToLong(pause -> pause.getEndNs() - premises.getRecordDelayNs())
                .reduce(timeNs, Math::max);
    }

    /**
     * A displaced owner goes on once it can. One that shows later may have claimed the step after {@code loss}.
     *
     * @param outboxDelayNs how long the engine's outbox has been seen to wait after a restart
     */
    boolean startsInTime(Loss loss, long outboxDelayNs) {
        EngineTimeouts timeouts = timeouts();
        long releaseNs = findReleaseNs(loss);
        // An owner that an experiment stopped short of the body may have requests left, and need to reconnect.
        boolean wasIntercepted = owner.claim().heldMessages().stream()
                .anyMatch(hold -> claimNs < hold.getStartNs() && hold.getStartNs() < loss.timeNs());
        if (!owner.activity().hasAttempts() || (wasIntercepted && mayBeReconnecting(releaseNs))) {
            return true;
        }
        if (owner.isInferred()) {
            return owner.measureIdleNs(Math.min(releaseNs, owner.deadlines().exitNs()))
                    <= outboxDelayNs + timeouts.recoveryNs();
        }
        return owner.measureIdleNs(releaseNs)
                <= (wasIntercepted ? Tolerances.getResumptionTimeNs(timeouts.getSettlementNs()) : timeouts.stallNs());
    }

    /**
     * Returns whether an owner that did not start in time may still have claimed before {@code loss}. One that never
     * claims ahead starts within a lease, unless it must reconnect. Without a gate entry, its start is not on record.
     */
    boolean mayStartLate(Loss loss) {
        long releaseNs = findReleaseNs(loss);
        return !needsProof()
                && (premises.claimsAhead()
                        || !(owner.activity().start().event() instanceof GateEntered)
                        || owner.streamFacts(Kind.STALE_POOL).findAny().isPresent()
                        || mayBeReconnecting(releaseNs)
                        || owner.measureIdleNs(releaseNs) <= timeouts().getSettlementNs());
    }

    /** A loss that waits for the owner's own gate to open says nothing about how late the owner was. */
    private long findReleaseNs(Loss loss) {
        Fact cause = loss.cause();
        long releaseNs = cause.kind() == Kind.LONG_POLL
                ? owner.claim().findReplyNs(cause)
                : Math.max(needsProof() ? claimNs : loss.timeNs(), cause.getEndNs());
        return Math.max(releaseNs, owner.claim().dueNs());
    }

    /** A client backs off after errors as it does after a failed connection. */
    private boolean mayBeReconnecting(long releaseNs) {
        return owner.facts().stream()
                .filter(cause -> cause.kind().getCategory() == Category.OUTAGE
                        || cause.kind().getCategory() == Category.CONNECTION_END
                        || cause.kind() == Kind.SURVIVED_RESET
                        || cause.kind() == Kind.REJECTION_HOLD)
                .filter(cause -> claimNs <= cause.getStartNs()
                        && cause.getStartNs() <= releaseNs + timeouts().stallNs())
                .anyMatch(cause ->
                        owner.measureIdleNs(cause.getEndNs()) <= timeouts().recoveryNs());
    }

    /** Creates a loss at {@code timeNs}, or at the claim if that is later. */
    Loss createLoss(Loss.Type type, long timeNs, Fact cause) {
        long lossNs = Math.max(claimNs, timeNs);
        return new Loss(type, owner.executor(), lossNs, lossNs, cause);
    }
}
