package dev.effectcert.plan;

import java.util.List;

/**
 * A workflow whose steps have the run-wide indexes from {@code firstStep}.
 *
 * @param host where it is started; any other host of the group serves while this one is unavailable
 * @param branched whether its four steps form a diamond: step 0, then steps 1 and 2 in parallel, then step 3
 */
public record PlannedWorkflow(
        int index,
        Purpose purpose,
        int group,
        int host,
        int firstStep,
        int stepCount,
        boolean awaitsDispatch,
        boolean branched) {

    /** Returns the indexes, within this workflow, of the steps on which the run-wide {@code step} depends. */
    public List<Integer> getDependencies(int step) {
        int index = step - firstStep;
        if (index == 0) {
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
        LOAD
    }
}
