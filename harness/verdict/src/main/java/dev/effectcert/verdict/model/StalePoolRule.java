package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.stream.Stream;

/**
 * A fault ended an idle connection of the executor's process. Any later request can fail on it without reaching the
 * proxy, and no record shows when the pool has dropped it, so the doubt lasts for as long as the process does.
 */
final class StalePoolRule {
    private static final Loss.Type TYPE =
            Loss.Type.createRecurring(Rule.STALE_POOL).toAvoidable();

    private StalePoolRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        return handover.owner()
                .streamFacts(Kind.STALE_POOL)
                .map(pool -> handover.createLoss(
                        TYPE, Math.min(findFailedWriteNs(handover, pool), findFailedRenewalNs(handover, pool)), pool));
    }

    /** An execution that began after a failed write has survived it. */
    private static long findFailedWriteNs(Handover handover, Fact pool) {
        Ownership owner = handover.owner();
        long startNs = owner.activity().hasAttempts() && !owner.isInferred() ? owner.getStartNs() : handover.claimNs();
        long failureNs = Math.max(startNs, pool.getStartNs());
        return handover.findRerunNs(pool.withPeriod(new TimeRange(failureNs, failureNs)));
    }

    /** The renewals of a lease for the whole host can have failed before the claim. */
    private static long findFailedRenewalNs(Handover handover, Fact pool) {
        long timeoutNs = handover.model().getRenewalTimeoutNs();
        long claimNs = handover.isRerunByOwner() ? handover.claimNs() + timeoutNs : handover.findOwnClaimNs();
        return Math.max(claimNs, pool.getStartNs() + Tolerances.getRenewalIntervalNs(timeoutNs));
    }
}
