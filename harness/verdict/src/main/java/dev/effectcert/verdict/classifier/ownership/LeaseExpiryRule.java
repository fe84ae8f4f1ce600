package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/** One hold kept the executor from renewing its lease for all of {@code takeoverTimeout}, or until its successor began. */
final class LeaseExpiryRule implements LossRule {
    static final Loss.Type TYPE = Loss.Type.createRecurring("its lease");

    /** A lease that covers the host or the workflow ages from the start of a hold, even before the claim. */
    static final Loss.Type AGED_TYPE = Loss.Type.createSingleUse("its lease");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        if (!handover.timeouts().hasLease()) {
            return Stream.empty();
        }
        long takeoverNs = handover.timeouts().takeoverNs();
        return handover.owner()
                .streamHolds()
                .filter(hold ->
                        hold.period().maxNs() >= Math.min(hold.period().minNs() + takeoverNs, handover.deadlineNs()))
                .filter(hold -> handover.claimNs() < hold.period().maxNs())
                .map(hold -> createExpiry(handover, hold))
                .filter(loss -> loss.timeNs() <= loss.cause().period().maxNs());
    }

    private static Loss createExpiry(Handover handover, Disturbance hold) {
        long takeoverNs = handover.timeouts().takeoverNs();
        long claimNs = handover.claimNs();
        TimeRange period = hold.period();
        // A host that is cut off gets a new step only when the fault ends.
        boolean blocksClaim =
                (hold.kind() == Kind.PAUSE || hold.kind() == Kind.LINK_PARTITION) && !handover.continuesWorkflow();
        long ownClaimNs =
                Math.max(handover.owner().dependencyNs().orElse(claimNs), blocksClaim ? period.maxNs() : claimNs);
        // An earlier hold can have postponed the last renewal by its own length.
        long postponementNs = new TimeRange(period.minNs() - takeoverNs / 2, period.minNs())
                .measureOverlapNs(TimeRange.mergeRanges(
                        handover.owner().streamHolds().map(Disturbance::period).toList()));
        long expiryNs =
                Math.min(claimNs + takeoverNs, Math.max(period.minNs() + takeoverNs - postponementNs, ownClaimNs));
        // A healthy owner renews its lease before half of it is used.
        return handover.createLoss(
                expiryNs < claimNs + takeoverNs ? AGED_TYPE : TYPE,
                Math.max(expiryNs, period.minNs() + takeoverNs / 2),
                hold);
    }
}
