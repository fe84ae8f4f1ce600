package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.Disturbance;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.TimeRange;
import java.util.List;
import java.util.stream.Stream;

/** The execution was still running, or still recording its completion, when the declared {@code stepTimeout} ended. */
final class StepTimeoutRule implements LossRule {
    private static final Loss.Type TYPE = Loss.Type.createRecurring("the step");

    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        Ownership owner = handover.owner();
        long stepNs = handover.timeouts().stepNs();
        if (stepNs == TimeRange.INFINITY_NS
                || handover.claimNs() + stepNs > handover.findCommitPeriod().maxNs()) {
            return Stream.empty();
        }
        TimeRange period = new TimeRange(handover.claimNs(), Math.min(owner.startNs(), owner.completionNs()));
        Disturbance cause = new Disturbance(
                Kind.SLOW_STEP,
                owner.executor(),
                owner.agent(),
                period,
                List.of(owner.start().id()));
        return Stream.of(handover.createLoss(TYPE, handover.claimNs() + stepNs, cause));
    }
}
