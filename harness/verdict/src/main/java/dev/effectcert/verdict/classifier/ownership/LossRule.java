package dev.effectcert.verdict.classifier.ownership;

import java.util.List;
import java.util.stream.Stream;

/** One way in which a correct engine loses an execution. */
interface LossRule {
    /** The first loss that fits is reported, so avoidable ones come last. */
    List<LossRule> FACT_RULES = List.of(
            new ExitRule(),
            new StopRule(),
            new LeaseExpiryRule(),
            new WorkflowLeaseRule(),
            new StepTimeoutRule(),
            new FailedAttemptRule(),
            new AckTimeoutRule(),
            new BrokenLinkRule(),
            new ServiceCrashRule(),
            new StoreTimeoutRule());

    /** The further rules can only leave a repeat undetermined. */
    List<LossRule> ALL_RULES = Stream.concat(
                    FACT_RULES.stream(), Stream.of(new LeaseDoubtRule(), new CommitDoubtRule()))
            .toList();

    /** Streams the losses from the owner's claim on. The caller drops those after the deadline or the settlement. */
    Stream<Loss> streamLosses(Handover handover);
}
