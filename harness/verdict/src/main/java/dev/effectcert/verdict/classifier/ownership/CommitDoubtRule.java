package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/**
 * Any hold or noise touched the executor while it recorded the step's completion. No manifest declares the timeout of
 * that write, so it may have ended.
 */
final class CommitDoubtRule implements LossRule {
    static final Loss.Type TYPE = Loss.Type.createRecurring("its completion write");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        TimeRange commit = handover.findCommitPeriod();
        return handover.owner()
                .streamHoldsAndNoise()
                .filter(cause -> cause.kind() != Kind.CLAIM_HOLD && cause.kind() != Kind.SLOW_CLAIM)
                .flatMap(cause ->
                        StoreTimeoutRule.findTimeout(
                                handover,
                                TYPE,
                                cause,
                                commit,
                                handover.timeouts().getRecordDelayNs())
                                .stream());
    }
}
