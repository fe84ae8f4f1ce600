package dev.effectcert.coordinator.task.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Times are simulated. The system properties {@code simulation.seeds}, {@code .firstSeed}, {@code .agents} and {@code .runs} enlarge the test. */
class DeadlineDayTest {
    @Test
    void shouldKeepAgentsBusyShareThemAndStartSmallRunsAtOnce() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        SoftAssertions softly = new SoftAssertions();
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("simulation.seeds", 1); seed++) {
            DeadlineDay day = new DeadlineDay(
                    seed, Integer.getInteger("simulation.agents", 12), Integer.getInteger("simulation.runs", 5));

            DeadlineDay.Result result = day.runToEnd();

            System.out.println("seed " + seed + ": " + result);
            assertThat(day.simulation.runToEnd()).as("seed %d", seed).isEmpty();
            day.simulation.engines.forEach((runId, engine) -> assertThat(
                            day.simulation.registry.runs.get(runId).outcome())
                    .isEqualTo(engine.kind().outcome));
            softly.assertThat(result.maxStartDelay())
                    .as("a large run must queue")
                    .isGreaterThan(60);
            softly.assertThat(result.maxPlacementDelay()).isLessThan(10);
            softly.assertThat(result.maxSmallStartDelay()).isLessThan(10);
            softly.assertThat(result.utilization()).isGreaterThan(0.7);
            softly.assertThat(result.fairness()).isGreaterThan(0.85);
        }
        softly.assertAll();
    }
}
