package dev.effectcert.verdict.classifier.ownership;

import java.util.stream.Stream;

/**
 * The store granted the step to a long poll, and was so slow with the reply that the lease expired first. The proxy
 * cannot tell that from a poll that waited for work, so this loss is never proven.
 */
final class LateGrantRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        if (handover.certainty() == Certainty.PROVEN) {
            return Stream.empty();
        }
        Ownership owner = handover.owner();
        long takeoverNs = handover.timeouts().takeoverNs();
        long committedNs = owner.findHealthyPeriodEndNs(handover.timeouts().stallNs());
        // The first renewal follows the reply within the other half of the lease.
        return owner.longPolls().stream().flatMap(poll -> {
            long grantNs = Math.max(handover.claimNs(), poll.period().minNs());
            long replyNs = Math.min(poll.period().maxNs(), owner.startNs());
            return replyNs - grantNs >= takeoverNs / 2 && grantNs + takeoverNs <= committedNs
                    ? Stream.of(Loss.createRecurring(Loss.Type.LEASE_EXPIRY, grantNs + takeoverNs, poll))
                    : Stream.empty();
        });
    }
}
