package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Holds and noise together fill enough of one {@code takeoverTimeout} that a renewal may have come too late. */
final class LeaseDoubtRule implements LossRule {
    private static final long RESOLUTION_NS = 1_000_000;

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        if (!handover.timeouts().hasTakeover()) {
            return Stream.empty();
        }
        Ownership owner = handover.owner();
        long takeoverNs = handover.timeouts().takeoverNs();
        List<Disturbance> causes = Stream.concat(
                        owner.streamHoldsAndNoise(), owner.streamDisturbances(Kind.SERVICE_OUTAGE))
                .toList();
        // The proxy cannot tell a long poll that waits for work from one whose grant is answered late.
        Stream<Disturbance> lateGrants = owner.longPolls().stream()
                .map(poll -> poll.withPeriod(
                        poll.period().intersectRange(new TimeRange(handover.claimNs(), owner.startNs()))))
                .filter(poll -> poll.period().getLengthNs() >= takeoverNs / 2);
        List<Disturbance> measuredCauses = causes.stream()
                .filter(cause -> cause.kind() != Kind.UNMEASURED_SERVICE)
                .toList();
        // Each share is half of what an expiry needs, since the rest can pass in delays that are too short to record.
        return Stream.concat(
                findExpiry(
                        handover,
                        Stream.concat(causes.stream(), lateGrants).toList(),
                        handover.claimNs() + takeoverNs,
                        takeoverNs / 4)
                        .stream(),
                findExpiry(handover, measuredCauses, findOwnClaimNs(handover), takeoverNs / 2).stream());
    }

    /** An aged lease excuses no step that a displaced owner went on to: it needs a claim while the owner was running. */
    private static long findOwnClaimNs(Handover handover) {
        Ownership owner = handover.owner();
        long claimNs = handover.claimNs();
        // A fault's start is recorded before it is applied.
        return owner.streamDisturbances(Kind.PAUSE)
                .map(pause -> new TimeRange(
                        pause.period().minNs() + handover.timeouts().stallNs(),
                        pause.period().maxNs()))
                .filter(pause -> pause.containsTime(claimNs) && !owner.isPolling(claimNs))
                .mapToLong(pause -> Math.min(pause.maxNs(), owner.startNs()))
                .reduce(Math.max(claimNs, owner.dependencyNs().orElse(claimNs)), Math::max);
    }

    /** Finds the first time from {@code fromNs} on at which {@code causes} fill {@code requiredNs} of the last lease. */
    private static Optional<Loss> findExpiry(
            Handover handover, List<Disturbance> causes, long fromNs, long requiredNs) {
        List<TimeRange> periods =
                TimeRange.mergeRanges(causes.stream().map(Disturbance::period).toList());
        long timeNs = fromNs;
        // The filled time grows only during a period, and never faster than the clock.
        for (TimeRange period : periods) {
            timeNs = Math.max(timeNs, period.minNs());
            while (true) {
                TimeRange lease = new TimeRange(timeNs - handover.timeouts().takeoverNs(), timeNs);
                long missingNs = requiredNs - lease.measureOverlapNs(periods);
                if (missingNs <= 0) {
                    Disturbance mainCause = Collections.max(
                            causes,
                            Comparator.comparingLong(cause ->
                                    lease.intersectRange(cause.period()).getLengthNs()));
                    Loss.Type type =
                            lease.minNs() < handover.claimNs() ? LeaseExpiryRule.AGED_TYPE : LeaseExpiryRule.TYPE;
                    return Optional.of(handover.createLoss(type, timeNs, mainCause));
                }
                if (timeNs + missingNs > period.maxNs()) {
                    break;
                }
                timeNs += Math.max(missingNs, RESOLUTION_NS);
            }
        }
        return Optional.empty();
    }
}
