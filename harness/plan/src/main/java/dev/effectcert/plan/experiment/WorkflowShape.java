package dev.effectcert.plan.experiment;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The workflow of an experiment.
 *
 * @param branched whether its four steps form a diamond
 * @param firstTestedStep the steps from this index to {@code lastTestedStep} are gated, and only they have points
 * @param minIdLength the id is padded to this length
 */
public record WorkflowShape(int stepCount, boolean branched, int firstTestedStep, int lastTestedStep, int minIdLength) {
    public static final WorkflowShape TWO_STEPS = new WorkflowShape(2, false, 0, 1, 0);

    public List<Integer> listTestedSteps() {
        return IntStream.rangeClosed(firstTestedStep, lastTestedStep).boxed().toList();
    }

    /** Returns a noun phrase, such as "a 2-step workflow". */
    public String describeShape() {
        return (branched ? "a workflow with two parallel branches" : "a " + stepCount + "-step workflow")
                + (minIdLength > 0 ? " whose id has " + minIdLength + " characters" : "");
    }
}
