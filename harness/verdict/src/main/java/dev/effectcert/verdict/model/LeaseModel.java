package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/**
 * An owner keeps its step for as long as it renews a lease, on whichever connection.
 *
 * @param leaseNs infinite if no executor ever takes a step over
 */
record LeaseModel(long leaseNs) implements OwnershipModel {
    @Override
    public Stream<Loss> streamExpiries(Handover handover) {
        return new ExpiryRule(Rule.LEASE_EXPIRY, leaseNs).streamLosses(handover);
    }

    @Override
    public long getExpiryTimeoutNs() {
        return leaseNs;
    }

    @Override
    public long getRenewalTimeoutNs() {
        return leaseNs;
    }

    @Override
    public long getReservationNs() {
        return leaseNs < TimeRange.INFINITY_NS ? leaseNs : 0;
    }

    @Override
    public boolean losesClaimWithConnection() {
        return false;
    }

    /** An owner has no cause to start a step again while it runs that step under its lease, which it may cease to renew. */
    @Override
    public long findRerunNs(Handover handover, Fact cause) {
        return handover.isRerunByOwner()
                ? Math.clamp(
                        handover.owner().activity().gateOpeningNs(),
                        cause.getStartNs(),
                        handover.findExpiryNs(cause, leaseNs))
                : cause.getStartNs();
    }
}
