package dev.effectcert.verdict.classifier.ownership;

import dev.effectcert.verdict.history.TimeRange;
import java.util.stream.Stream;

/** The execution was still running, or still recording its completion, when the declared {@code stepTimeout} ended. */
final class StepTimeoutRule implements LossRule {
    @Override
    public Stream<Loss> streamLosses(Handover handover) {
        Ownership owner = handover.owner();
        EngineTimeouts timeouts = handover.timeouts();
        long expiryNs = handover.claimNs() + timeouts.stepNs();
        return timeouts.stepNs() < TimeRange.INFINITY_NS && expiryNs <= owner.findHealthyPeriodEndNs(timeouts.stallNs())
                ? Stream.of(new Loss(
                        Loss.Type.STEP_TIMEOUT,
                        expiryNs,
                        expiryNs,
                        owner.start().id(),
                        false))
                : Stream.empty();
    }
}
