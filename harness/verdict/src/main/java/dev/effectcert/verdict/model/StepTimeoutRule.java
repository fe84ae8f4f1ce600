package dev.effectcert.verdict.model;

import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** The execution was still running, or still recording its completion, when the declared {@code stepTimeout} ended. */
final class StepTimeoutRule {
    private static final Loss.Type TYPE = Loss.Type.createRecurring(Rule.STEP_TIMEOUT);

    private StepTimeoutRule() {}

    static Stream<Loss> streamLosses(Handover handover) {
        Ownership owner = handover.owner();
        long stepNs = handover.timeouts().stepNs();
        if (stepNs == TimeRange.INFINITY_NS) {
            return Stream.empty();
        }
        long timeoutNs = findClaimNs(handover) + stepNs;
        if (timeoutNs > handover.findCommitPeriod().maxNs()) {
            return Stream.empty();
        }
        TimeRange period = new TimeRange(
                handover.claimNs(),
                Math.min(owner.getStartNs(), owner.deadlines().completionNs()));
        Fact cause = new Fact(
                Kind.SLOW_STEP,
                owner.executor(),
                owner.agent(),
                period,
                List.of(owner.activity().start().id()));
        return Stream.of(handover.createLoss(TYPE, timeoutNs, cause));
    }

    /** Time in the store's queue is no part of an execution, so only an engine that claims ahead can start long after its claim. */
    private static long findClaimNs(Handover handover) {
        Ownership owner = handover.owner();
        boolean claimsAhead = handover.premises().claimsAhead();
        if (!owner.activity().hasAttempts() || (claimsAhead && !handover.needsProof())) {
            return handover.claimNs();
        }
        EngineTimeouts timeouts = handover.timeouts();
        if (handover.needsProof()) {
            long promptNs = owner.findPromptClaimNs(handover.claimNs(), timeouts.stallNs());
            return claimsAhead
                    ? Math.max(
                            handover.claimNs(), Math.min(promptNs, owner.claim().namedNs()))
                    : promptNs;
        }
        // A late grant, or a body that has no gate, is not on record.
        return owner.claim().longPolls().isEmpty() && owner.activity().start().event() instanceof GateEntered
                ? owner.findPromptClaimNs(handover.claimNs(), timeouts.getSettlementNs())
                : handover.claimNs();
    }
}
