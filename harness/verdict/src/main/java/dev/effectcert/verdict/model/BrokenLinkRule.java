package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import java.util.Optional;
import java.util.stream.Stream;

/** A connection of the executor to a service or a peer broke, or a service crashed, while the step was in flight. */
final class BrokenLinkRule implements LossRule {
    private static final Loss.Type TYPE = Loss.Type.createSingleUse("the step");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        return handover.owner().disturbances().stream().flatMap(cause -> switch (cause.kind()) {
            case BROKEN_LINK,
                    CLOSED_LINK,
                    CLOSED_HOLD,
                    PEER_EXIT,
                    UNFRAMED_CLOSED_LINK,
                    UNATTRIBUTED_CLOSED_LINK,
                    STALE_POOLED_LINK,
                    PEER_EXIT_BESIDE_SERVICE ->
                streamBreak(handover, cause, cause.getEndNs(), findRerunNs(handover, cause));
            case UNATTRIBUTED_STALE_LINK ->
                streamBreak(handover, cause, cause.getEndNs(), findRerunNs(handover, cause))
                        .filter(_ -> canEndExecution(handover, cause));
            case SERVICE_OUTAGE -> streamOutageLosses(handover, cause);
            default -> Stream.empty();
        });
    }

    /** An execution that began after a failed {@code write} has survived it. */
    private static boolean canEndExecution(Handover handover, Fact write) {
        Ownership owner = handover.owner();
        return owner.attemptTimesNs().isEmpty() || owner.isInferred() || owner.startNs() <= write.getEndNs();
    }

    private static Stream<Loss> streamOutageLosses(Handover handover, Fact outage) {
        Optional<Long> restartNs = handover.owner()
                .streamDisturbances(Kind.SERVICES_DOWN)
                .filter(down -> down.records().equals(outage.records()))
                .map(Fact::getEndNs)
                .findFirst();
        // Any other successor needs a claim, which no service grants before its restart.
        long grantNs = restartNs.orElse(outage.getStartNs());
        long lossNs = handover.isRerunByOwner() ? Math.min(grantNs, findRerunNs(handover, outage)) : grantNs;
        Stream<Loss> failedWrite = handover.owner().attemptTimesNs().stream()
                .filter(outage.period()::containsTime)
                .limit(1)
                .map(sentNs -> handover.createLoss(CompletionWriteRule.TYPE, Math.max(sentNs, lossNs), outage));
        return Stream.concat(
                streamBreak(handover, outage, restartNs.orElse(outage.getEndNs()) - 1, lossNs), failedWrite);
    }

    /** A later claim than {@code lastClaimNs} leaves only doubt: a pool may hand out a connection that has just broken. */
    private static Stream<Loss> streamBreak(Handover handover, Fact cause, long lastClaimNs, long lossNs) {
        EngineTimeouts timeouts = handover.timeouts();
        boolean wasInFlight = handover.claimNs() <= lastClaimNs
                || (!handover.needsProof()
                        && handover.findCommitPeriod().minNs() <= cause.getEndNs() + timeouts.stallNs());
        Loss.Type type = timeouts.hasConnectionOwnership() ? TYPE : TYPE.toAvoidable();
        return wasInFlight ? Stream.of(handover.createLoss(type, lossNs, cause)) : Stream.empty();
    }

    /** An owner has no cause to start a step again while it runs that step under its lease, which it may cease to renew. */
    private static long findRerunNs(Handover handover, Fact cause) {
        long breakNs = cause.getStartNs();
        return handover.isRerunByOwner() && !handover.timeouts().hasConnectionOwnership()
                ? Math.clamp(handover.owner().gateOpeningNs(), breakNs, handover.findLeaseExpiryNs(cause))
                : breakNs;
    }
}
