package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/** One hold kept the executor from renewing its lease for all of {@code takeoverTimeout}, or until its successor began. */
final class LeaseExpiryRule implements LossRule {
    static final Loss.Type TYPE = Loss.Type.createRecurring("its lease");
    /** A lease that covers the host or the workflow ages from the start of a hold, even before the claim. */
    static final Loss.Type AGED_TYPE = Loss.Type.createSingleUse("its lease");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        long takeoverNs = handover.timeouts().takeoverNs();
        Stream<Loss> expiries = handover.owner()
                .streamHolds()
                .filter(hold -> hold.getEndNs() >= Math.min(hold.getStartNs() + takeoverNs, handover.deadlineNs()))
                .filter(hold -> handover.claimNs() < hold.getEndNs())
                .map(hold -> createExpiry(handover, hold))
                .filter(loss -> loss.timeNs() <= loss.cause().getEndNs());
        // The writes of a workflow's owner succeed until another host notices the expiry, so it can lose a later step.
        Stream<Loss> earlierExpiries = Stream.concat(
                        handover.owner().streamHolds(), handover.owner().streamDisturbances(Kind.SERVICE_OUTAGE))
                .filter(hold -> handover.continuesWorkflow() && hold.period().getLengthNs() >= takeoverNs)
                .filter(hold -> handover.owner().workflowLeaseNs() < hold.getStartNs() + takeoverNs)
                .filter(hold -> hold.getStartNs() + takeoverNs <= handover.claimNs())
                .filter(hold -> handover.deadlineNs() <= hold.getEndNs() + takeoverNs)
                // An owner that waits for a signal or a timer has time to renew its lease, or to learn that it has
                // none.
                .filter(hold -> handover.owner().dueNs() <= hold.getEndNs())
                .map(hold -> handover.createLoss(
                        AGED_TYPE, isCutOffInWait(handover, hold) ? hold.getEndNs() : handover.claimNs(), hold));
        return handover.timeouts().hasLease() ? Stream.concat(expiries, earlierExpiries) : Stream.empty();
    }

    private static boolean cutsOffHost(Fact hold) {
        return hold.kind() == Kind.PAUSE || hold.kind() == Kind.LINK_PARTITION;
    }

    /** The completion of the previous step proves no claim of a step that is not yet due. */
    private static boolean isCutOffInWait(Handover handover, Fact hold) {
        return cutsOffHost(hold) && hold.getStartNs() < handover.owner().dueNs();
    }

    private static Loss createExpiry(Handover handover, Fact hold) {
        long takeoverNs = handover.timeouts().takeoverNs();
        // A host that is cut off gets a new step only when the fault ends.
        boolean blocksClaim = cutsOffHost(hold)
                && (!handover.continuesWorkflow() || isCutOffInWait(handover, hold))
                && hold.getStartNs() < handover.owner().startNs();
        long ownClaimNs = Math.max(handover.owner().dependencyNs(), blocksClaim ? hold.getEndNs() : handover.claimNs());
        // An earlier hold or outage can have postponed the last renewal by its own length.
        long postponementNs = new TimeRange(hold.getStartNs() - takeoverNs / 2, hold.getStartNs())
                .measureOverlapNs(Fact.mergePeriods(handover.owner().streamStoreDelays()));
        long agedExpiryNs = Math.max(hold.getStartNs() + takeoverNs - postponementNs, ownClaimNs);
        return agedExpiryNs < handover.claimNs() + takeoverNs
                ? handover.createLoss(AGED_TYPE, agedExpiryNs, hold)
                : handover.createLoss(TYPE, handover.findLeaseExpiryNs(hold), hold);
    }
}
