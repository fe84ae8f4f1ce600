package dev.effectcert.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * A workflow step. Its body mints an execution id, calls the gate if {@code gated}, and produces one {@link Effect}.
 *
 * @param dependsOn indexes of the earlier steps that must complete first; without the parallel-branches capability,
 *     always the previous step alone
 * @param delayMs with the timers capability, the step is due this long after its dependencies have completed
 * @param awaitsSignal with the signals capability, the step runs only once its {@link Signal} has arrived
 * @param runsInChild with the child-workflows capability, the workflow runs the step in a child, and awaits that
 */
public record Step(
        String stepToken,
        String payload,
        List<Integer> dependsOn,
        boolean gated,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int delayMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsSignal,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean runsInChild) {
    /** Creates a step that waits for nothing but its dependencies. */
    public Step(String stepToken, String payload, List<Integer> dependsOn, boolean gated) {
        this(stepToken, payload, dependsOn, gated, 0, false);
    }

    /** Creates a step of the workflow itself. */
    public Step(
            String stepToken,
            String payload,
            List<Integer> dependsOn,
            boolean gated,
            int delayMs,
            boolean awaitsSignal) {
        this(stepToken, payload, dependsOn, gated, delayMs, awaitsSignal, false);
    }

    /** Returns the workflow whose only step is this one. {@code childId} must contain the id of its parent. */
    public Workflow createChild(String childId) {
        return new Workflow(
                childId, /* awaitsDispatch= */ false, List.of(new Step(stepToken, payload, List.of(), gated)));
    }
}
