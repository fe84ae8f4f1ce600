package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.Disturbance.Kind;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks {@code bounded-redelivery}. */
record BoundedRedeliveryChecker(RunHistory history, EffectCounter effects, List<Finding> quietViolations)
        implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        if (step.getAttempts().size() <= 1) {
            return;
        }
        ResendAnalysis withNoise = new ResendAnalysis(history, step, _ -> true);
        if (!withNoise.mayExceedHorizon()) {
            return;
        }
        List<Finding> violations = withNoise.listFindings();
        violations.forEach(findings);
        if (violations.isEmpty()) {
            new ResendAnalysis(history, step, kind -> !kind.isNoise())
                    .listFindings().stream()
                            .findFirst()
                            .map(finding -> describeDoubt(step, finding))
                            .ifPresent(findings);
        }
    }

    /** Noise excuses no late resend, and proves no violation. */
    private Finding describeDoubt(StepRecords step, Finding finding) {
        boolean needsLabNoise = !new ResendAnalysis(history, step, kind -> kind != Kind.AGENT_STALL)
                .listFindings()
                .isEmpty();
        return new Finding(
                needsLabNoise ? Reason.HARNESS_STALLED : Reason.HORIZON_EXCEEDED,
                finding.step(),
                finding.message()
                        + (needsLabNoise ? " A stall of the lab's agent" : " A stall of the host or a slow service")
                        + " may be the cause.",
                finding.records());
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        effects.requireEffects(findings);
        quietViolations.forEach(findings);
    }
}
