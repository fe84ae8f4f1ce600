package dev.effectcert.plan.experiment;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The workflow of an experiment.
 *
 * @param branched whether its four steps form a diamond
 * @param firstTestedStep the steps from this index to {@code lastTestedStep} are gated, and only they have points
 * @param minIdLength the id is padded to this length
 * @param waitKind what step 1 waits for, if anything
 * @param payloadBytes the size to which each payload is padded, if any
 * @param timeZone that of a schedule, if it is not the default
 * @param child true if step 1 runs in a child workflow, and otherwise null
 */
public record WorkflowShape(
        int stepCount,
        boolean branched,
        int firstTestedStep,
        int lastTestedStep,
        int minIdLength,
        @Nullable WaitKind waitKind,
        @Nullable Integer payloadBytes,
        @Nullable String timeZone,
        @Nullable Boolean child) {
    public static final WorkflowShape TWO_STEPS = new WorkflowShape(2, false, 0, 1, 0);

    /** Creates a shape in which no step waits. */
    public WorkflowShape(int stepCount, boolean branched, int firstTestedStep, int lastTestedStep, int minIdLength) {
        this(stepCount, branched, firstTestedStep, lastTestedStep, minIdLength, null, null, null);
    }

    /** Creates a shape without a child workflow. */
    public WorkflowShape(
            int stepCount,
            boolean branched,
            int firstTestedStep,
            int lastTestedStep,
            int minIdLength,
            @Nullable WaitKind waitKind,
            @Nullable Integer payloadBytes,
            @Nullable String timeZone) {
        this(stepCount, branched, firstTestedStep, lastTestedStep, minIdLength, waitKind, payloadBytes, timeZone, null);
    }

    static WorkflowShape createWithChild() {
        return new WorkflowShape(2, false, 1, 1, 0, null, null, null, true);
    }

    static WorkflowShape createWithStepAfterChild() {
        return new WorkflowShape(3, false, 2, 2, 0, null, null, null, true);
    }

    public boolean hasChild() {
        return Boolean.TRUE.equals(child);
    }

    public static WorkflowShape createWithWait(WaitKind waitKind) {
        return new WorkflowShape(2, false, 0, 1, 0, waitKind, null, null);
    }

    public static WorkflowShape createSchedule(int tickCount, @Nullable String timeZone) {
        return new WorkflowShape(tickCount, false, 0, tickCount - 1, 0, WaitKind.TICK, null, timeZone);
    }

    public List<Integer> listTestedSteps() {
        return IntStream.rangeClosed(firstTestedStep, lastTestedStep).boxed().toList();
    }

    /** Returns a noun phrase, such as "a 2-step workflow". */
    public String describeShape() {
        if (hasChild()) {
            return "a workflow whose second step runs in a child workflow" + (stepCount > 2 ? " before its third" : "");
        }
        if (waitKind != null) {
            return waitKind.describeWorkflow() + (timeZone == null ? "" : " in the time zone " + timeZone);
        }
        return (branched ? "a workflow with two parallel branches" : "a " + stepCount + "-step workflow")
                + (minIdLength > 0 ? " whose id has " + minIdLength + " characters" : "")
                + (payloadBytes == null ? "" : " whose payloads have " + payloadBytes + " bytes");
    }
}
