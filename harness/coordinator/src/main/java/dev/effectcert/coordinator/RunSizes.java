package dev.effectcert.coordinator;

/** How the harness scales with the step count of a run. */
public final class RunSizes {
    private static final int MAX_SMALL_STEPS = 100_000;
    private static final int MAX_LANES = 8;
    private static final int CORES_PER_LANE = 8;

    private RunSizes() {}

    public static boolean isSmall(int stepCount) {
        return stepCount <= MAX_SMALL_STEPS;
    }

    public static int chooseLaneCount(int stepCount, int coresPerAgent) {
        return isSmall(stepCount) ? 1 : Math.clamp(coresPerAgent / CORES_PER_LANE, 1, MAX_LANES);
    }
}
