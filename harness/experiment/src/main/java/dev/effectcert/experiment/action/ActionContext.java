package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.Cell;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.HoldTimes;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;

/** All that an action can see and act on. */
public record ActionContext(
        Cell cell,
        HoldTimes times,
        MessageHolds holds,
        TestedWorkflow workflow,
        BackgroundWorkflows background,
        Trigger trigger) {
    public int getHost() {
        return trigger.sender().host();
    }

    /** Returns the cell-wide index of the step in flight. */
    int getStep() {
        return workflow.getDeclaration().firstStep() + workflow.getCurrentStep();
    }

    public Stopwatch startStopwatch() {
        return new Stopwatch(cell.getRecorder());
    }
}
