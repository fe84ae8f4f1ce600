package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.evidence.event.Sender;
import org.jspecify.annotations.Nullable;

/**
 * The question that each {@link LossRule} answers: could {@code owner} have lost the step to {@code successor}?
 *
 * @param claimNs the earliest claim of {@code owner}, given its predecessors' losses
 * @param deadlineNs when the first of the later executions began, or infinity if that is not yet known
 * @param successor null if the step was abandoned
 */
record Handover(
        Ownership owner,
        long claimNs,
        long deadlineNs,
        @Nullable Sender successor,
        EngineTimeouts timeouts,
        Certainty certainty) {

    boolean isOnSameHost() {
        return successor != null && successor.host() == owner.executor().host();
    }

    /** Returns the earliest time at which the owner's body can have been running. */
    long getRunningSinceNs() {
        return owner.attemptTimesNs().isEmpty() ? claimNs : owner.startNs();
    }
}
