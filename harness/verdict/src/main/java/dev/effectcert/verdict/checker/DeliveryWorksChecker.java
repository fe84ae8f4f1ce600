package dev.effectcert.verdict.checker;

import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.classifier.MissingEffectClassifier;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.text.Messages;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks {@code delivery-works}, the positive control for every requirement that an idle engine would satisfy. */
record DeliveryWorksChecker(RunHistory history, EffectCounter effects, MissingEffectClassifier missingEffects)
        implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        PlannedWorkflow workflow = history.plan().getWorkflowOfStep(step.getStep());
        if (workflow.purpose() == PlannedWorkflow.Purpose.CONTROL
                && step.getAttempts().isEmpty()) {
            findings.accept(missingEffects
                    .classifyStep(step.getStep())
                    .filter(finding ->
                            finding.reason() == Reason.LOST_EFFECT || finding.reason() == Reason.HARNESS_STALLED)
                    .orElseGet(() -> Finding.createForStep(
                            // No fault is staged on a control, so only the lab can have failed its attempts.
                            missingEffects.isPartOfReportedFailure(step.getStep())
                                    ? Reason.HARNESS_STALLED
                                    : Reason.CONTROL_NOT_DELIVERED,
                            step.getStep(),
                            "of control workflow %s has no effect".formatted(workflow.index()),
                            history.log().findSubmission(workflow).stream()
                                    .map(Recorded::id)
                                    .toList())));
        }
        if (history.steps().hasAlteredPayload(step.getStep())) {
            reportAlteredPayload(step, findings);
        }
    }

    private void reportAlteredPayload(StepRecords step, Consumer<Finding> findings) {
        String expected = history.plan().getPayload(step.getStep());
        step.getAttempts().stream()
                .filter(attempt -> !attempt.event().payload().equals(expected))
                .findFirst()
                .map(attempt -> Finding.createForStep(
                        Reason.PAYLOAD_ALTERED,
                        step.getStep(),
                        "was delivered with payload %s instead of %s"
                                .formatted(Messages.quoteId(attempt.event().payload()), Messages.quoteId(expected)),
                        List.of(attempt.id())))
                .ifPresent(findings);
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        effects.requireEffects(findings);
        long invalidCount = history.streams().countInvalidRequests();
        history.streams()
                .getFirstInvalidRequests()
                .forEach((id, request) -> findings.accept(Finding.createForRun(
                        Reason.INVALID_REQUEST,
                        "A request to %s was refused (%s in all): %s"
                                .formatted(
                                        Messages.quoteId(request.path()),
                                        invalidCount,
                                        Messages.abbreviateText(request.problem())),
                        id)));
    }
}
