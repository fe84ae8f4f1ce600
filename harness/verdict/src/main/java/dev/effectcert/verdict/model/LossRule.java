package dev.effectcert.verdict.model;

import java.util.List;
import java.util.stream.Stream;

/** One way in which a correct engine loses an execution. */
interface LossRule {
    /** The first loss that fits is reported, so avoidable ones come last. */
    List<LossRule> ALL = List.of(
            new ExitRule(),
            new StopRule(),
            new LeaseExpiryRule(),
            new StepTimeoutRule(),
            new FailedAttemptRule(),
            new BrokenLinkRule(),
            new LeaseDoubtRule(),
            new CompletionWriteRule());

    /** Streams the losses from the owner's claim on. The caller drops those after the deadline or the settlement. */
    Stream<Loss> streamLosses(Handover handover);
}
