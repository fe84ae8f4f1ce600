package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** Holds and noise together fill enough of one {@code takeoverTimeout} that a renewal may have come too late. */
final class LeaseDoubtRule implements LossRule {
    private static final long RESOLUTION_NS = 1_000_000;

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        if (handover.needsProof() || !handover.timeouts().hasTakeover()) {
            return Stream.empty();
        }
        Ownership owner = handover.owner();
        long takeoverNs = handover.timeouts().takeoverNs();
        // A long poll that waits for work looks like one whose grant is answered late. The successor would soon follow.
        TimeRange unseen = new TimeRange(handover.claimNs(), owner.startNs());
        Stream<Fact> lateGrants = owner.longPolls().stream()
                .filter(_ -> owner.followsUnsentExecution() || handover.deadlineNs() <= owner.startNs() + takeoverNs)
                .map(poll -> poll.withPeriod(poll.period().intersectRange(unseen)))
                .filter(poll -> poll.period().getLengthNs() >= takeoverNs / 2);
        List<Fact> delays = Stream.concat(owner.streamStoreDelays(), lateGrants).toList();
        List<Fact> measuredDelays = owner.streamStoreDelays()
                .filter(delay -> delay.kind() != Kind.UNMEASURED_SERVICE)
                .toList();
        // Each share is half of what an expiry needs, since the rest can pass in delays that are too short to record.
        return Stream.concat(
                streamExpiry(handover, delays, handover.claimNs() + takeoverNs, takeoverNs / 4),
                streamExpiry(handover, measuredDelays, findOwnClaimNs(handover), takeoverNs / 2));
    }

    /** An aged lease excuses no step that a displaced owner went on to: it needs a claim while the owner was running. */
    private static long findOwnClaimNs(Handover handover) {
        Ownership owner = handover.owner();
        long claimNs = handover.claimNs();
        // A fault's start is recorded before it is applied.
        return owner.streamDisturbances(Kind.PAUSE)
                .filter(pause ->
                        pause.getStartNs() + handover.timeouts().stallNs() <= claimNs && !owner.isPolling(claimNs))
                .mapToLong(pause -> Math.min(pause.getEndNs(), owner.startNs()))
                .reduce(Math.max(claimNs, owner.dependencyNs()), Math::max);
    }

    /** Finds the first time from {@code fromNs} on at which {@code delays} fill {@code requiredNs} of the last lease. */
    private static Stream<Loss> streamExpiry(Handover handover, List<Fact> delays, long fromNs, long requiredNs) {
        List<TimeRange> periods = Fact.mergePeriods(delays.stream());
        long timeNs = fromNs;
        // The filled time grows only during a period, and never faster than the clock.
        for (TimeRange period : periods) {
            timeNs = Math.max(timeNs, period.minNs());
            do {
                TimeRange lease = new TimeRange(timeNs - handover.timeouts().takeoverNs(), timeNs);
                long missingNs = requiredNs - lease.measureOverlapNs(periods);
                if (missingNs <= 0) {
                    Loss.Type type =
                            lease.minNs() < handover.claimNs() ? LeaseExpiryRule.AGED_TYPE : LeaseExpiryRule.TYPE;
                    return Stream.of(handover.createLoss(type, timeNs, Fact.findMainCause(delays, lease)));
                }
                timeNs += Math.max(missingNs, RESOLUTION_NS);
            } while (timeNs <= period.maxNs() + RESOLUTION_NS);
        }
        return Stream.empty();
    }
}
