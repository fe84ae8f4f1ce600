package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/** One hold kept the executor from renewing its lease or session for all of {@code timeoutNs}, or until its successor began. */
record ExpiryRule(Rule rule, long timeoutNs) {
    Stream<Loss> streamLosses(Handover handover) {
        if (timeoutNs == TimeRange.INFINITY_NS) {
            return Stream.empty();
        }
        // A claim after the hold was probably made on a new connection, whose session has not expired.
        boolean needsLossInHold = handover.needsProof() && handover.model().losesClaimWithConnection();
        return Stream.concat(streamOwnExpiries(handover), streamEarlierExpiries(handover))
                .filter(loss -> !needsLossInHold || loss.timeNs() < loss.cause().getEndNs());
    }

    private Stream<Loss> streamOwnExpiries(Handover handover) {
        return handover.owner()
                .streamHolds()
                .filter(hold -> hold.getEndNs() >= Math.min(hold.getStartNs() + timeoutNs, handover.deadlineNs()))
                // A host that resumes can claim a due step under a lease that has already ended.
                .filter(hold -> handover.claimNs() < hold.getEndNs()
                        || (handover.claimNs() == hold.getEndNs() && isCutOffInWait(handover.owner(), hold)))
                .map(hold -> createExpiry(handover, hold))
                .filter(loss -> loss.timeNs() <= loss.cause().getEndNs());
    }

    /** The writes of a workflow's owner succeed until another host notices the expiry, so it can lose a later step. */
    private Stream<Loss> streamEarlierExpiries(Handover handover) {
        Ownership owner = handover.owner();
        return Stream.concat(owner.streamHolds(), owner.streamFacts(Kind.SERVICE_OUTAGE, Kind.MEMBER_OUTAGE))
                .filter(hold -> handover.continuesWorkflow() && hold.period().getLengthNs() >= timeoutNs)
                .filter(hold -> hadWorkflowLease(handover, hold))
                .filter(hold -> hold.getStartNs() + timeoutNs <= handover.claimNs())
                .filter(hold -> handover.deadlineNs() <= hold.getEndNs() + timeoutNs)
                // An owner that waits for a signal or a timer has time to renew its lease, or to learn that it has
                // none.
                .filter(hold -> owner.claim().dueBoundNs() <= hold.getEndNs())
                .map(hold -> handover.createLoss(
                        getAgedType(), isCutOffInWait(owner, hold) ? hold.getEndNs() : handover.claimNs(), hold));
    }

    /** A proof needs a whole timeout of {@code hold} after the grant. A request that a partition holds has not been granted. */
    private boolean hadWorkflowLease(Handover handover, Fact hold) {
        long leaseNs = handover.owner().claim().workflowLeaseNs();
        long lastGrantNs = hold.kind() == Kind.LINK_PARTITION
                ? hold.getStartNs() + handover.timeouts().getRecordDelayNs()
                : hold.getEndNs() - timeoutNs;
        return leaseNs < hold.getStartNs() + timeoutNs && (!handover.needsProof() || leaseNs <= lastGrantNs);
    }

    /** A lease that covers the host or the workflow ages from the start of a hold, even before the claim, and ends once. */
    private Loss.Type getAgedType() {
        return Loss.Type.createSingleUse(rule);
    }

    /** The completion of the previous step proves no claim of a step that is not yet due. */
    private static boolean isCutOffInWait(Ownership owner, Fact hold) {
        return hold.kind().cutsOffHost() && hold.getStartNs() < owner.claim().dueBoundNs();
    }

    /**
     * A paused host sends nothing, so a message that names the workflow is the reply to its poll, a server's call, or a notification.
     * The last can have gone to every host, and proves no grant. The end of a pause is recorded late.
     */
    private boolean wasGrantedUnderExpiredLease(Handover handover, Fact hold) {
        long arrivalNs = handover.owner().claim().arrivalNs();
        long pausedUntilNs = hold.getEndNs()
                - Tolerances.getPauseMarginNs(handover.timeouts().stallNs());
        return hold.kind() == Kind.PAUSE
                && (!handover.needsProof() || handover.owner().claim().isArrivalGrant())
                && hold.getStartNs() + timeoutNs <= arrivalNs
                && arrivalNs < handover.claimNs() + timeoutNs
                && arrivalNs <= handover.deadlineNs()
                && arrivalNs <= handover.owner().getStartNs()
                && (arrivalNs <= pausedUntilNs || handover.deadlineNs() <= hold.getEndNs());
    }

    private Loss createExpiry(Handover handover, Fact hold) {
        Ownership owner = handover.owner();
        if (wasGrantedUnderExpiredLease(handover, hold)) {
            return handover.createLoss(getAgedType(), owner.claim().arrivalNs(), hold);
        }
        // A host that is cut off gets a new step only when the fault ends.
        boolean blocksClaim = hold.kind().cutsOffHost()
                && (!handover.continuesWorkflow() || isCutOffInWait(owner, hold))
                && hold.getStartNs() < owner.getStartNs();
        long ownClaimNs = Math.max(owner.claim().dependencyNs(), blocksClaim ? hold.getEndNs() : handover.claimNs());
        // An earlier hold or outage can have postponed the last renewal by its own length.
        long postponementNs = new TimeRange(
                        hold.getStartNs() - Tolerances.getRenewalIntervalNs(timeoutNs), hold.getStartNs())
                .measureOverlapNs(Fact.mergePeriods(owner.streamStoreDelays()));
        long agedExpiryNs = Math.max(hold.getStartNs() + timeoutNs - postponementNs, ownClaimNs);
        // A lease that ended before the workflow existed covered none of its steps.
        boolean mayCoverStep = !handover.needsProof() || owner.claim().submissionNs() <= hold.getStartNs() + timeoutNs;
        return mayCoverStep && agedExpiryNs < handover.claimNs() + timeoutNs
                ? handover.createLoss(getAgedType(), agedExpiryNs, hold)
                : handover.createLoss(Loss.Type.createRecurring(rule), handover.findExpiryNs(hold, timeoutNs), hold);
    }
}
