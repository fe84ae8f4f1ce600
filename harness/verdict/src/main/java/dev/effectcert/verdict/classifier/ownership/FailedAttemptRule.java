package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/** An attempt of the execution was refused, or its connection closed before the ack. */
final class FailedAttemptRule implements LossRule {
    static final Loss.Type TYPE = Loss.Type.createRecurring("its delivery").toAvoidable();

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        return handover.owner()
                .streamDisturbances(Kind.REFUSED_ATTEMPT, Kind.CLOSED_ATTEMPT)
                .map(failure -> {
                    TimeRange wait = failure.period();
                    // The gateway may notice a closed connection only when it has the ack to send.
                    long closedNs = handover.needsProof()
                            ? wait.maxNs() - handover.timeouts().stallNs()
                            : wait.minNs();
                    return handover.createLoss(TYPE, Math.max(wait.minNs(), closedNs), failure);
                });
    }
}
