package dev.effectcert.plan;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Limits;
import java.util.Arrays;
import java.util.Random;
import java.util.SortedMap;

/** Draws workflow lengths that have the profile's shape and an exact sum. */
final class WorkflowLengths {
    private WorkflowLengths() {}

    static int[] drawLengths(Random random, SortedMap<Integer, Integer> weights, int workflowCount, int stepCount) {
        if (stepCount < workflowCount || stepCount > (long) workflowCount * Limits.MAX_STEPS_PER_WORKFLOW) {
            throw new InvalidInputException(
                    "profile: steps: %d steps remain for %d load workflows, but each needs 1 to %d"
                            .formatted(stepCount, workflowCount, Limits.MAX_STEPS_PER_WORKFLOW));
        }
        Distribution distribution = Distribution.fromWeights(weights);
        int[] lengths = new int[workflowCount];
        Arrays.setAll(lengths, _ -> distribution.getQuantile(random.nextDouble()));
        long drawnTotal = Arrays.stream(lengths).asLongStream().sum();
        long scalableSteps = (long) stepCount - workflowCount;
        Arrays.setAll(
                lengths,
                index -> Math.clamp(1 + lengths[index] * scalableSteps / drawnTotal, 1, Limits.MAX_STEPS_PER_WORKFLOW));
        int remainder = stepCount - Arrays.stream(lengths).sum();
        for (int index = 0; remainder > 0; index = (index + 1) % workflowCount) {
            if (lengths[index] < Limits.MAX_STEPS_PER_WORKFLOW) {
                lengths[index]++;
                remainder--;
            }
        }
        return lengths;
    }
}
