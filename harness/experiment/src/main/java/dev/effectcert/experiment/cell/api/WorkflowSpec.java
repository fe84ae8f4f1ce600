package dev.effectcert.experiment.cell.api;

import dev.effectcert.plan.experiment.WaitKind;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A workflow to add to a {@link Cell}.
 *
 * @param branched whether its four steps form a diamond
 * @param gatedSteps the indexes, within the workflow, of the steps that enter the gate
 * @param minIdLength the id is padded to this length; 0 gives an id like those of the main deployment
 * @param waitKind what step 1 waits for, if anything
 * @param waitTime the delay of a timer, or the period of a schedule; otherwise zero
 * @param payloadBytes the size to which each payload is padded, if any
 * @param timeZone that of a schedule, if it is not the default
 * @param hasChild whether step 1 runs in a child workflow
 */
public record WorkflowSpec(
        int stepCount,
        boolean branched,
        boolean awaitsDispatch,
        List<Integer> gatedSteps,
        int minIdLength,
        @Nullable WaitKind waitKind,
        Duration waitTime,
        @Nullable Integer payloadBytes,
        @Nullable String timeZone,
        boolean hasChild) {
    public static final int WAITING_STEP = 1;

    public WorkflowSpec {
        if (stepCount < 1 || (branched && stepCount != 4)) {
            throw new IllegalArgumentException(
                    "stepCount must be positive, and 4 for a branched workflow, but is " + stepCount);
        }
    }

    /** Creates a workflow in which no step waits. */
    public WorkflowSpec(
            int stepCount, boolean branched, boolean awaitsDispatch, List<Integer> gatedSteps, int minIdLength) {
        this(stepCount, branched, awaitsDispatch, gatedSteps, minIdLength, null, Duration.ZERO, null, null, false);
    }

    public int getDelayMs(int stepIndex) {
        return stepIndex == WAITING_STEP && waitKind != WaitKind.TICK ? Math.toIntExact(waitTime.toMillis()) : 0;
    }

    public boolean runsInChild(int stepIndex) {
        return stepIndex == WAITING_STEP && hasChild;
    }

    public boolean awaitsSignal(int stepIndex) {
        return stepIndex == WAITING_STEP && waitKind == WaitKind.SIGNAL;
    }
}
