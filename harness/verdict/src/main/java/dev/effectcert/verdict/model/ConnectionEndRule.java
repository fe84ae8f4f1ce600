package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.Optional;
import java.util.stream.Stream;

/** A connection of the executor to a service or a peer ended, or a service crashed, while the step was in flight. */
final class ConnectionEndRule {
    private ConnectionEndRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        return handover.owner().facts().stream()
                .flatMap(cause -> switch (cause.kind().getCategory()) {
                    case CONNECTION_END -> streamConnectionLosses(handover, cause);
                    case OUTAGE -> streamOutageLosses(handover, cause);
                    default -> Stream.empty();
                });
    }

    private static Stream<Loss> streamConnectionLosses(Handover handover, Fact cause) {
        if (!handover.needsProof() || hitsExecution(handover, cause)) {
            return streamEnd(handover, Rule.CONNECTION_END, cause, cause.getEndNs(), handover.findRerunNs(cause));
        }
        if (cause.kind() != Kind.UNNOTICED_RESET) {
            return Stream.empty();
        }
        // The completion write can fail on a connection that was reset. The step is then free once its lease expires.
        long expiryNs = handover.findExpiryNs(cause, handover.model().getExpiryTimeoutNs());
        return streamEnd(
                handover,
                Rule.CONNECTION_END,
                cause,
                cause.getEndNs(),
                Math.max(expiryNs, handover.findCommitPeriod().minNs()));
    }

    /** A lease outlives a connection, so an execution that began after the end of one has not provably lost by it. */
    private static boolean hitsExecution(Handover handover, Fact cause) {
        Ownership owner = handover.owner();
        // A peer can take the lease itself with it.
        return handover.model().losesClaimWithConnection()
                || cause.kind() == Kind.PEER_EXIT
                || CallEndRule.endsCall(handover, cause)
                || !owner.activity().hasAttempts()
                || owner.isInferred()
                || owner.getStartNs() <= cause.getStartNs();
    }

    private static Stream<Loss> streamOutageLosses(Handover handover, Fact outage) {
        Optional<Long> restartNs = handover.owner()
                .streamFacts(Kind.SERVICES_DOWN)
                .filter(down -> down.records().equals(outage.records()))
                .map(Fact::getEndNs)
                .findFirst();
        // Any other successor needs a claim, which no service grants before its restart.
        long grantNs = restartNs.orElse(outage.getStartNs());
        long lossNs = handover.isRerunByOwner() ? Math.min(grantNs, handover.findRerunNs(outage)) : grantNs;
        Stream<Loss> failedWrite = handover.owner().activity().attemptTimesNs().stream()
                .filter(outage.period()::containsTime)
                .limit(1)
                .map(sentNs -> handover.createLoss(CompletionWriteRule.TYPE, Math.max(sentNs, lossNs), outage));
        return Stream.concat(
                streamEnd(handover, Rule.SERVICE_OUTAGE, outage, restartNs.orElse(outage.getEndNs()) - 1, lossNs),
                failedWrite);
    }

    /** A later claim than {@code lastClaimNs} leaves only doubt: a pool may hand out a connection that has just ended. */
    private static Stream<Loss> streamEnd(Handover handover, Rule rule, Fact cause, long lastClaimNs, long lossNs) {
        boolean wasInFlight = handover.claimNs() <= lastClaimNs
                || (!handover.needsProof()
                        && handover.findCommitPeriod().minNs()
                                <= cause.getEndNs() + handover.timeouts().stallNs());
        Loss.Type type = new Loss.Type(rule, !handover.model().losesClaimWithConnection(), true);
        return wasInFlight ? Stream.of(handover.createLoss(type, lossNs, cause)) : Stream.empty();
    }
}
