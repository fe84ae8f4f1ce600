package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import java.util.stream.Stream;

/** A connection of the executor to a service or a peer was reset or closed while the step was in flight. */
final class BrokenLinkRule implements LossRule {
    private static final Loss.Type TYPE = Loss.Type.createSingleUse("the step");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        return handover.owner()
                .streamDisturbances(
                        Kind.BROKEN_LINK,
                        Kind.CLOSED_LINK,
                        Kind.CLOSED_HOLD,
                        Kind.PEER_EXIT,
                        Kind.UNFRAMED_CLOSED_LINK,
                        Kind.PEER_EXIT_BESIDE_SERVICE)
                .filter(cause ->
                        handover.claimNs() <= cause.period().maxNs() || mayUseBrokenConnection(handover, cause))
                .map(cause -> handover.createLoss(getType(handover), findLossNs(handover, cause), cause));
    }

    /** An owner has no cause to start a step again while it runs that step under its lease, which it may cease to renew. */
    static long findLossNs(Handover handover, Disturbance cause) {
        long breakNs = cause.period().minNs();
        if (!handover.isRerunByOwner() || handover.timeouts().hasConnectionOwnership()) {
            return breakNs;
        }
        long takeoverNs = handover.timeouts().takeoverNs();
        long expiryNs = Math.max(handover.claimNs() + takeoverNs, breakNs + takeoverNs / 2);
        return Math.clamp(handover.owner().gateOpeningNs(), breakNs, expiryNs);
    }

    static Loss.Type getType(Handover handover) {
        return handover.timeouts().hasConnectionOwnership() ? TYPE : TYPE.toAvoidable();
    }

    /** A pool may hand out a connection that broke a moment before the claim. */
    static boolean mayUseBrokenConnection(Handover handover, Disturbance cause) {
        return !handover.needsProof()
                && handover.findCommitPeriod().minNs()
                        <= cause.period().maxNs() + handover.timeouts().stallNs();
    }
}
