package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/** The executor was paused, cut off, starved or kept waiting by its store for long enough to miss its renewals. */
final class LeaseExpiryRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        if (!handover.timeouts().hasTakeover()) {
            return Stream.empty();
        }
        long takeoverNs = handover.timeouts().takeoverNs();
        Interruptions interruptions =
                new Interruptions(streamInterruptions(handover.owner()).toList(), takeoverNs, handover.certainty());
        long leaseEndNs = handover.claimNs() + takeoverNs;
        Stream<Loss> ofNewLease = Stream.of(leaseEndNs, findPromptInterruptionNs(handover, leaseEndNs))
                .flatMap(fromNs -> interruptions.findExpiry(fromNs).stream())
                .distinct()
                .map(expiry -> Loss.createRecurring(Loss.Type.LEASE_EXPIRY, expiry.timeNs(), expiry.cause()));
        Stream<Loss> ofAgedLease = interruptions
                .findExpiry(findEarliestTakeoverNs(handover))
                .filter(expiry ->
                        handover.certainty() == Certainty.POSSIBLE || isAgedLeaseCredible(handover, expiry.timeNs()))
                .map(expiry -> Loss.createSingleUse(Loss.Type.LEASE_EXPIRY, expiry.timeNs(), expiry.cause()))
                .stream();
        return Stream.concat(ofNewLease, ofAgedLease);
    }

    /**
     * A lease that covers a host or a workflow ages in an interruption before the claim, and so can expire just after
     * it. That excuses no step that a displaced owner went on to: it needs a claim of its own, while it was running.
     */
    static long findEarliestTakeoverNs(Handover handover) {
        Ownership owner = handover.owner();
        long claimNs = handover.claimNs();
        EngineTimeouts timeouts = handover.timeouts();
        TimeRange lastLease = new TimeRange(claimNs - timeouts.takeoverNs(), claimNs);
        // The next step need not renew a workflow's lease, of which a healthy owner uses at most half.
        boolean hasWorkflowLease = claimNs == owner.earliestClaimNs() && owner.workflowLeaseNs() < claimNs;
        long leaseAgeNs = hasWorkflowLease ? Math.min(timeouts.takeoverNs() / 2, claimNs - owner.workflowLeaseNs()) : 0;
        // A measured interruption may have begun with delays that were too short to record.
        long marginNs = handover.certainty() == Certainty.POSSIBLE ? Math.max(timeouts.stallNs(), leaseAgeNs) : 0;
        long renewalNs = streamInterruptions(owner)
                .filter(interruption -> interruption.kind() != Kind.UNMEASURED_SERVICE)
                .filter(interruption -> interruption.period().overlapsRange(lastLease))
                .mapToLong(interruption -> interruption.period().minNs() - marginNs)
                .reduce(claimNs - leaseAgeNs, Math::min);
        // A fault's start is recorded before it is applied, and its end only after a health check.
        boolean wasRunningAtClaim = hasWorkflowLease && owner.dependencyNs() <= claimNs;
        long runningNs = owner.streamDisturbances(Kind.PAUSE, Kind.LINK_PARTITION)
                // A partition of replies only lets claims through.
                .filter(fault -> fault.kind() == Kind.PAUSE || handover.certainty() == Certainty.PROVEN)
                .filter(fault -> fault.period().containsTime(claimNs) && !owner.isPolling(claimNs))
                .filter(fault -> !wasRunningAtClaim || claimNs > fault.period().minNs() + timeouts.stallNs())
                .mapToLong(fault -> Math.min(fault.period().maxNs() - timeouts.stallNs(), owner.startNs()))
                .reduce(Math.max(claimNs, owner.dependencyNs()), Math::max);
        return Math.min(claimNs + timeouts.takeoverNs(), Math.max(runningNs, renewalNs + timeouts.takeoverNs()));
    }

    /** The first expiry is not proven if the execution began long after it, but one in a later interruption can be. */
    private static long findPromptInterruptionNs(Handover handover, long fromNs) {
        Ownership owner = handover.owner();
        if (handover.certainty() == Certainty.POSSIBLE || owner.startsPromptlyAfter(fromNs, handover.timeouts())) {
            return fromNs;
        }
        return streamInterruptions(owner)
                .mapToLong(interruption -> interruption.period().minNs())
                .filter(startNs -> startNs > fromNs && owner.startsPromptlyAfter(startNs, handover.timeouts()))
                .min()
                .orElse(fromNs);
    }

    /** A host that is running again soon renews its lease, so the expiry and the takeover must both follow closely. */
    private static boolean isAgedLeaseCredible(Handover handover, long expiryNs) {
        EngineTimeouts timeouts = handover.timeouts();
        return wasInterrupted(handover.owner(), expiryNs, timeouts.stallNs())
                && (handover.deadlineNs() == TimeRange.INFINITY_NS
                        || wasInterrupted(handover.owner(), handover.deadlineNs(), timeouts.takeoverNs()));
    }

    private static boolean wasInterrupted(Ownership owner, long endNs, long durationNs) {
        TimeRange range = new TimeRange(endNs - durationNs, endNs);
        return streamInterruptions(owner)
                .anyMatch(interruption -> interruption.period().overlapsRange(range));
    }

    private static Stream<Disturbance> streamInterruptions(Ownership owner) {
        return owner.streamDisturbances(
                Kind.PAUSE,
                Kind.LINK_PARTITION,
                Kind.SERVICE_OUTAGE,
                Kind.STALL,
                Kind.CLAIM_HOLD,
                Kind.SERVICE_DELAY,
                Kind.SUSPECTED_SERVICE_DELAY,
                Kind.UNMEASURED_SERVICE);
    }
}
