package dev.effectcert.experiment.cell;

import java.util.List;

/**
 * A workflow to add to a {@link Cell}.
 *
 * @param branched whether its four steps form a diamond
 * @param gatedSteps the indexes, within the workflow, of the steps that enter the gate
 * @param minIdLength the id is padded to this length; 0 gives an id like those of the main deployment
 */
public record WorkflowSpec(
        int stepCount, boolean branched, boolean awaitsDispatch, List<Integer> gatedSteps, int minIdLength) {
    public WorkflowSpec {
        if (stepCount < 1 || (branched && stepCount != 4)) {
            throw new IllegalArgumentException(
                    "stepCount must be positive, and 4 for a branched workflow, but is " + stepCount);
        }
    }
}
