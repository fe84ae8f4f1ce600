package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** Holds and noise together fill enough of one lease or session timeout that a renewal may have come too late. */
final class LateRenewalRule {
    private static final Loss.Type TYPE = Loss.Type.createRecurring(Rule.LATE_RENEWAL);
    /** A lease that covers the host or the workflow ages before the claim, and ends once. */
    private static final Loss.Type AGED_TYPE = Loss.Type.createSingleUse(Rule.LATE_RENEWAL);

    private static final long RESOLUTION_NS = 1_000_000;

    private LateRenewalRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        long timeoutNs = handover.model().getRenewalTimeoutNs();
        if (handover.needsProof() || timeoutNs == TimeRange.INFINITY_NS) {
            return Stream.empty();
        }
        Ownership owner = handover.owner();
        long intervalNs = Tolerances.getRenewalIntervalNs(timeoutNs);
        // A long poll that waits for work looks like one whose grant is answered late. The successor would soon follow.
        TimeRange unseen = new TimeRange(handover.claimNs(), owner.getStartNs());
        Stream<Fact> lateGrants = owner.claim().longPolls().stream()
                .filter(_ -> owner.activity().followsUnsentExecution()
                        || handover.deadlineNs() <= owner.getStartNs() + timeoutNs)
                .map(poll -> poll.withPeriod(poll.period().intersectRange(unseen)))
                .filter(poll -> poll.period().getLengthNs() >= intervalNs);
        List<Fact> delays = Stream.concat(owner.streamStoreDelays(), lateGrants).toList();
        // The request that failed before the gate can have been a renewal.
        Stream<Loss> failedRenewals = owner.streamFacts(Kind.SURVIVED_RESET)
                .filter(reset -> handover.claimNs() <= reset.getEndNs())
                .map(reset -> handover.createLoss(TYPE, handover.findExpiryNs(reset, timeoutNs), reset));
        return Stream.of(
                        streamExpiry(
                                handover,
                                delays,
                                handover.claimNs() + timeoutNs,
                                Tolerances.getRecordedShareNs(intervalNs)),
                        streamExpiry(
                                handover,
                                owner.streamStoreDelays().toList(),
                                handover.findOwnClaimNs(),
                                Tolerances.getRecordedShareNs(timeoutNs)),
                        failedRenewals)
                .flatMap(losses -> losses);
    }

    /** Finds the first time from {@code fromNs} on at which {@code delays} fill {@code requiredNs} of the last lease. */
    private static Stream<Loss> streamExpiry(Handover handover, List<Fact> delays, long fromNs, long requiredNs) {
        List<TimeRange> periods = Fact.mergePeriods(delays.stream());
        long timeNs = fromNs;
        // The filled time grows only during a period, and never faster than the clock.
        for (TimeRange period : periods) {
            timeNs = Math.max(timeNs, period.minNs());
            do {
                TimeRange lease = new TimeRange(timeNs - handover.model().getRenewalTimeoutNs(), timeNs);
                long missingNs = requiredNs - lease.measureOverlapNs(periods);
                if (missingNs <= 0) {
                    Loss.Type type = lease.minNs() < handover.claimNs() ? AGED_TYPE : TYPE;
                    return Stream.of(handover.createLoss(type, timeNs, Fact.findMainCause(delays, lease)));
                }
                timeNs += Math.max(missingNs, RESOLUTION_NS);
            } while (timeNs <= period.maxNs() + RESOLUTION_NS);
        }
        return Stream.empty();
    }
}
