package dev.effectcert.experiment.action;

import dev.effectcert.experiment.cell.api.Cell;
import dev.effectcert.experiment.cell.api.CellFault;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.experiment.interpreter.state.BackgroundWorkflows;
import dev.effectcert.experiment.interpreter.state.MessageHolds;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.experiment.interpreter.state.TestedWorkflow;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import org.jspecify.annotations.Nullable;

/** All that an action can see and act on. */
public record ActionContext(
        Cell cell,
        HoldTimes times,
        MessageHolds holds,
        TestedWorkflow workflow,
        BackgroundWorkflows background,
        Injection injection,
        Trigger trigger) {
    public Point point() {
        return injection.point();
    }

    public int getHost() {
        return trigger.sender().host();
    }

    /** Returns the cell-wide index of the step in flight. */
    int getStep() {
        return workflow.toCellStep(workflow.getCurrentStep());
    }

    /** Applies a fault to the host that waits at the point. */
    CellFault injectFault(Fault.Kind kind, @Nullable Partition partition) {
        Fault.Anchor anchor = switch (point().kind()) {
            case CLAIM -> Fault.Anchor.CLAIM_ENTRY;
            case GATE -> Fault.Anchor.AFTER_CLAIM;
            case EFFECT -> Fault.Anchor.EFFECT_STORED;
            default -> Fault.Anchor.WORKFLOW_STARTED;
        };
        int step = anchor == Fault.Anchor.WORKFLOW_STARTED ? getStep() : workflow.toCellStep(point().step());
        return cell.injectFault(new HostFault(kind, getHost(), anchor, step, partition));
    }

    public Stopwatch startStopwatch() {
        return new Stopwatch(cell.getRecorder());
    }
}
