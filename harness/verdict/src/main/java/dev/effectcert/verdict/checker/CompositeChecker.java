package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepRecords;
import java.util.Optional;
import java.util.function.Consumer;

/** Two checkers of one requirement. */
record CompositeChecker(Checker first, Checker second) implements Checker {
    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        first.checkStep(step, repeat, findings);
        second.checkStep(step, repeat, findings);
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        first.checkRun(findings);
        second.checkRun(findings);
    }
}
