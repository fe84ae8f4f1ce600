package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.facts.Tolerances;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.ArrayList;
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
        List<Fact> delays = owner.streamStoreDelays().toList();
        long firstExpiryNs = handover.claimNs() + timeoutNs;
        long requiredNs = Tolerances.getRecordedShareNs(Tolerances.getRenewalIntervalNs(timeoutNs));
        Stream<Loss> grantExpiries = streamLateGrants(handover, timeoutNs)
                .flatMap(poll -> streamExpiries(
                        handover, List.of(poll), findEarliestGrantNs(handover, poll) + timeoutNs, requiredNs));
        // The request that failed before the gate can have been a renewal.
        Stream<Loss> failedRenewals = owner.streamFacts(Kind.SURVIVED_RESET)
                .filter(reset -> handover.claimNs() <= reset.getEndNs())
                .map(reset -> handover.createLoss(TYPE, handover.findExpiryNs(reset, timeoutNs), reset));
        return Stream.of(
                        streamExpiries(handover, delays, firstExpiryNs, requiredNs),
                        grantExpiries,
                        streamExpiries(
                                handover, delays, handover.findOwnClaimNs(), Tolerances.getRecordedShareNs(timeoutNs)),
                        failedRenewals)
                .flatMap(losses -> losses);
    }

    /**
     * A long poll that waits for work looks like one whose grant is answered late. If that lease had expired, a rival would have begun
     * within a lease of the owner's start. That rival need not have sent an effect, but it cannot precede the poll or the expiry.
     */
    private static Stream<Fact> streamLateGrants(Handover handover, long timeoutNs) {
        Ownership owner = handover.owner();
        // The search itself rejects a loss after the deadline.
        long takeoverNs = handover.deadlineNs() <= owner.getStartNs() + timeoutNs
                ? TimeRange.INFINITY_NS
                : owner.activity().unsentEntryNs();
        if (takeoverNs < handover.claimNs() + timeoutNs) {
            return Stream.empty();
        }
        TimeRange unseen = new TimeRange(handover.claimNs(), Math.min(owner.getStartNs(), takeoverNs));
        return owner.claim().longPolls().stream()
                .map(poll -> poll.withPeriod(poll.period().intersectRange(unseen)))
                .filter(poll -> poll.period().getLengthNs() >= Tolerances.getRenewalIntervalNs(timeoutNs));
    }

    /** A grant follows its request. A poll that ends beside another is recorded late, but has an earlier record of its start. */
    private static long findEarliestGrantNs(Handover handover, Fact poll) {
        if (poll.kind() != Kind.LONG_POLL) {
            return handover.claimNs();
        }
        long requestNs = handover.owner().claim().longPolls().stream()
                .filter(other -> other.getStartNs() < poll.getStartNs() && poll.getStartNs() < other.getEndNs())
                .mapToLong(Fact::getStartNs)
                .reduce(poll.getStartNs(), Math::min);
        return Math.max(
                handover.claimNs(),
                Math.max(requestNs, poll.getStartNs() - handover.timeouts().stallNs())
                        - handover.timeouts().getRecordDelayNs());
    }

    /**
     * Streams the first expiry from {@code fromNs} on, and the first in each later delay. An earlier loss can have used up one of
     * them, or the owner can have started too long after it. Neither applies to one of a whole lease after the owner's start.
     */
    private static Stream<Loss> streamExpiries(Handover handover, List<Fact> delays, long fromNs, long requiredNs) {
        List<TimeRange> periods = Fact.mergePeriods(delays.stream());
        long timeoutNs = handover.model().getRenewalTimeoutNs();
        long sufficientNs =
                Math.max(handover.claimNs() + timeoutNs, handover.owner().getStartNs());
        List<Loss> losses = new ArrayList<>();
        long timeNs = findExpiryNs(periods, fromNs, timeoutNs, requiredNs);
        while (timeNs < TimeRange.INFINITY_NS) {
            TimeRange lease = new TimeRange(timeNs - timeoutNs, timeNs);
            Loss.Type type = lease.minNs() < handover.claimNs() ? AGED_TYPE : TYPE;
            losses.add(handover.createLoss(type, timeNs, Fact.findMainCause(delays, lease)));
            long nextNs = timeNs < sufficientNs ? findNextDelayNs(delays, timeNs, sufficientNs) : TimeRange.INFINITY_NS;
            timeNs = findExpiryNs(periods, nextNs, timeoutNs, requiredNs);
        }
        return losses.stream();
    }

    /** Returns the first time after {@code timeNs} at which one of {@code delays} starts, or lasts through {@code sufficientNs}. */
    private static long findNextDelayNs(List<Fact> delays, long timeNs, long sufficientNs) {
        return delays.stream()
                .filter(delay -> timeNs < delay.getStartNs() || delay.period().containsTime(sufficientNs))
                .mapToLong(delay -> timeNs < delay.getStartNs() ? delay.getStartNs() : sufficientNs)
                .reduce(TimeRange.INFINITY_NS, Math::min);
    }

    /** Returns the first time from {@code fromNs} on at which {@code periods} fill {@code requiredNs} of the last lease, or infinity. */
    private static long findExpiryNs(List<TimeRange> periods, long fromNs, long timeoutNs, long requiredNs) {
        long timeNs = fromNs;
        // The filled time grows only during a period, and never faster than the clock.
        for (TimeRange period : periods) {
            timeNs = Math.max(timeNs, period.minNs());
            do {
                long missingNs = requiredNs - new TimeRange(timeNs - timeoutNs, timeNs).measureOverlapNs(periods);
                if (missingNs <= 0) {
                    return timeNs;
                }
                timeNs += Math.max(missingNs, RESOLUTION_NS);
            } while (timeNs <= period.maxNs() + RESOLUTION_NS);
        }
        return TimeRange.INFINITY_NS;
    }
}
