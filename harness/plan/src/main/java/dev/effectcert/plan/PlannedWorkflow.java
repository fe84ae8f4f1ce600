package dev.effectcert.plan;

import dev.effectcert.plan.experiment.WaitKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A workflow whose steps have the run-wide indexes from {@code firstStep}.
 *
 * @param host where it is started; any other host of the group serves while this one is unavailable
 * @param branched whether its four steps form a diamond: step 0, then steps 1 and 2 in parallel, then step 3
 * @param waitKind null except in the experiments on timers, signals and schedules
 * @param payloadBytes the size to which each payload is padded; null except in the experiments on large payloads
 */
public record PlannedWorkflow(
        int index,
        Purpose purpose,
        int group,
        int host,
        int firstStep,
        int stepCount,
        boolean awaitsDispatch,
        boolean branched,
        @Nullable WaitKind waitKind,
        @Nullable Integer payloadBytes) {
    /** Creates a workflow in which no step waits. */
    public PlannedWorkflow(
            int index,
            Purpose purpose,
            int group,
            int host,
            int firstStep,
            int stepCount,
            boolean awaitsDispatch,
            boolean branched) {
        this(index, purpose, group, host, firstStep, stepCount, awaitsDispatch, branched, null, null);
    }

    /** Returns whether the steps are ticks, which depend on nothing and may be skipped. */
    public boolean isSchedule() {
        return waitKind == WaitKind.TICK;
    }

    public boolean isClosing() {
        return purpose == Purpose.CLOSING;
    }

    public String padPayload(String payload) {
        return payloadBytes == null ? payload : payload + "x".repeat(Math.max(0, payloadBytes - payload.length()));
    }

    /** Returns the indexes, within this workflow, of the steps on which the run-wide {@code step} depends. */
    public List<Integer> getDependencies(int step) {
        int index = step - firstStep;
        if (index == 0 || isSchedule()) {
            return List.of();
        }
        if (branched) {
            return index == 3 ? List.of(1, 2) : List.of(0);
        }
        return List.of(index - 1);
    }

    public enum Purpose {
        /** Runs before any race or fault, with equal payloads in all steps. */
        CONTROL,
        RACE,
        /** Staged by a scenario, or run in a cell. */
        SCENARIO,
        /** Awaits dispatch only if a {@link Race} under load names it. */
        LOAD,
        /** Follows the quiet window, and shows that its deployment still works. Those that no window needs are never submitted. */
        CLOSING
    }
}
