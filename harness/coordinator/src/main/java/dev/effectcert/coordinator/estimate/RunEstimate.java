package dev.effectcert.coordinator.estimate;

import java.time.Duration;

/**
 * What a run is expected to take, before anything of its engine has been measured.
 *
 * @param duration from the start to the verdict, with the quiet window
 * @param coreHours the processor time of the engine and the harness
 * @param effectsPerSecond the assumed rate of the load
 */
public record RunEstimate(Duration duration, double coreHours, int experimentCount, int effectsPerSecond) {}
