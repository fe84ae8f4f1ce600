package dev.effectcert.verdict.model;

import dev.effectcert.verdict.facts.Fact;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.timeline.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** The execution was still running, or still recording its completion, when the declared {@code stepTimeout} ended. */
final class StepTimeoutRule implements LossRule {
    private static final Loss.Type TYPE = Loss.Type.createRecurring("the step");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        Ownership owner = handover.owner();
        long stepNs = handover.timeouts().stepNs();
        if (stepNs == TimeRange.INFINITY_NS) {
            return Stream.empty();
        }
        long timeoutNs = findClaimNs(handover) + stepNs;
        if (timeoutNs > handover.findCommitPeriod().maxNs()) {
            return Stream.empty();
        }
        TimeRange period = new TimeRange(handover.claimNs(), Math.min(owner.startNs(), owner.completionNs()));
        Fact cause = new Fact(
                Kind.SLOW_STEP,
                owner.executor(),
                owner.agent(),
                period,
                List.of(owner.start().id()));
        return Stream.of(handover.createLoss(TYPE, timeoutNs, cause));
    }

    /**
     * Time in the store's queue is no part of an execution. An undisturbed owner that began late proves an early claim
     * only by a message that can have been that claim.
     */
    private static long findClaimNs(Handover handover) {
        Ownership owner = handover.owner();
        if (!handover.needsProof() || owner.attemptTimesNs().isEmpty()) {
            return handover.claimNs();
        }
        long promptClaimNs =
                owner.findPromptClaimNs(handover.claimNs(), handover.timeouts().stallNs());
        // Without a new record, the messages that followed an earlier one may never have paused.
        long namedNs = owner.namings().stream()
                .filter(naming -> naming.maxNs()
                        >= owner.earliestClaimNs() - handover.timeouts().stallNs())
                .mapToLong(TimeRange::minNs)
                .min()
                .orElse(owner.namings().isEmpty() ? owner.startNs() : handover.claimNs());
        return Math.max(handover.claimNs(), Math.min(promptClaimNs, namedNs));
    }
}
