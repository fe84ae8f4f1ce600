package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepRecords;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks {@code single-effect}. It is the only checker that reports explained repeats. */
record SingleEffectChecker(EffectCounter effects) implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        repeat.ifPresent(findings);
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        effects.requireEffects(findings);
    }
}
