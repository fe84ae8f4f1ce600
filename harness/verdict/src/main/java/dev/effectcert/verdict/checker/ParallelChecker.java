package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks the steps ahead of their turn, in parallel. The check of a step by {@code checker} must change no state. */
record ParallelChecker(Checker checker) implements Checker {
    @Override
    public Consumer<Consumer<Finding>> prepareStep(StepRecords step, Optional<Finding> repeat) {
        List<Finding> findings = new ArrayList<>();
        try {
            checkStep(step, repeat, findings::add);
            return findings::forEach;
        } catch (RuntimeException _) {
            // It fails again in the step's turn, where that blocks only its own requirement.
            return checker.prepareStep(step, repeat);
        }
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        checker.checkStep(step, repeat, findings);
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        checker.checkRun(findings);
    }
}
