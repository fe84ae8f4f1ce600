package dev.effectcert.adapter;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.effectcert.protocol.Step;
import dev.effectcert.protocol.Workflow;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The data of a step's job. It suffices to schedule the next step, since a failed read after the effect would repeat it.
 *
 * @param delaysMs by step index, the delay of each step that has one
 */
public record Progress(int stepIndex, int stepCount, Map<Integer, Integer> delaysMs) {
    public static Progress fromWorkflow(Workflow workflow) {
        List<Step> steps = workflow.steps();
        Map<Integer, Integer> delaysMs = IntStream.range(0, steps.size())
                .filter(index -> steps.get(index).delayMs() > 0)
                .boxed()
                .collect(Collectors.toMap(
                        index -> index, index -> steps.get(index).delayMs()));
        return new Progress(0, steps.size(), delaysMs);
    }

    public Progress advanceStep() {
        return new Progress(stepIndex + 1, stepCount, delaysMs);
    }

    @JsonIgnore
    public boolean isCompleted() {
        return stepIndex == stepCount;
    }

    /** Returns when the step is due, if the previous one has just ended. */
    public Instant computeDueTime() {
        return Instant.now().plusMillis(delaysMs.getOrDefault(stepIndex, 0));
    }
}
