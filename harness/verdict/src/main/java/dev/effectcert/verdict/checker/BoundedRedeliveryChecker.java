package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.facts.Fact.Kind;
import dev.effectcert.verdict.history.RunHistory;
import dev.effectcert.verdict.history.StepRecords;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Checks {@code bounded-redelivery}. */
record BoundedRedeliveryChecker(RunHistory history, EffectCounter effects, List<Finding> quietViolations)
        implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        new AckTimeouts(history).findUnexpiredWait(step).ifPresent(findings);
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
        // A stall of the lab also shows as a silent host or a slow service, so it counts if it suffices or is needed.
        boolean isLabNoise = !hasFindings(step, kind -> !kind.isNoise() || kind.isLabNoise())
                || hasFindings(step, kind -> !kind.isLabNoise());
        return new Finding(
                isLabNoise ? Reason.HARNESS_STALLED : Reason.HORIZON_EXCEEDED,
                finding.step(),
                finding.message()
                        + (isLabNoise ? " A stall of the lab" : " A stall of the host or a slow service")
                        + " may be the cause.",
                finding.records());
    }

    private boolean hasFindings(StepRecords step, Predicate<Kind> isDelayKind) {
        return !new ResendAnalysis(history, step, isDelayKind).listFindings().isEmpty();
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        effects.requireEffects(findings);
        quietViolations.forEach(findings);
    }
}
