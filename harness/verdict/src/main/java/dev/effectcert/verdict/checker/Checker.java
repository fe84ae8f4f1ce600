package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.history.StepRecords;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks one requirement, which is met if the checker finishes without a finding against it. */
interface Checker {
    /**
     * Receives, in ascending order, each engine step that has anything but a single attempt with ids of its own, and
     * each step of a fault, a control workflow or a scenario.
     *
     * @param repeat the classification of the step's repeat, if it has one
     */
    default void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {}

    /** Runs on any thread, ahead of the step's turn, and returns the call of {@link #checkStep}. */
    default Consumer<Consumer<Finding>> prepareStep(StepRecords step, Optional<Finding> repeat) {
        return findings -> checkStep(step, repeat, findings);
    }

    /** Runs after the last step. */
    default void checkRun(Consumer<Finding> findings) {}
}
