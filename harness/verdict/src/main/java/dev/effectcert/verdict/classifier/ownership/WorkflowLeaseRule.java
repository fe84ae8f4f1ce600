package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance.Kind;
import java.util.stream.Stream;

/**
 * A hold or an outage of all of {@code takeoverTimeout} ended the lease under which the executor ran an earlier step of the workflow.
 * Its writes succeed until another host notices that, so it can lose a later step instead.
 */
final class WorkflowLeaseRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        if (!handover.timeouts().hasLease() || !handover.continuesWorkflow()) {
            return Stream.empty();
        }
        long takeoverNs = handover.timeouts().takeoverNs();
        return Stream.concat(handover.owner().streamHolds(), handover.owner().streamDisturbances(Kind.SERVICE_OUTAGE))
                .filter(hold -> hold.period().getLengthNs() >= takeoverNs
                        && handover.owner().workflowLeaseNs() < hold.period().minNs() + takeoverNs)
                .filter(hold -> hold.period().minNs() + takeoverNs <= handover.claimNs()
                        && handover.deadlineNs() <= hold.period().maxNs() + takeoverNs)
                .map(hold -> handover.createLoss(LeaseExpiryRule.AGED_TYPE, handover.claimNs(), hold));
    }
}
