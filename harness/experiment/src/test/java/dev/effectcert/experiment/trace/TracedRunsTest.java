package dev.effectcert.experiment.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import dev.effectcert.plan.experiment.Point;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TracedRunsTest {
    private static final List<Observation> FULL_RUN =
            List.of(new Observation(List.of(Point.COMPLETION), null, 0, true, false));

    private final TracedRuns runs = new TracedRuns();

    @ParameterizedTest
    @EnumSource(names = {"LAB_NOISE", "ENGINE_NOISE"})
    void shouldReplaceRunThatAStallTouched(Status noise) {
        runs.addRun(List.of(), /* hasSucceeded= */ true, Optional.of(noise));
        while (runs.needsRun()) {
            runs.addRun(FULL_RUN, /* hasSucceeded= */ true, Optional.empty());
        }

        assertThat(runs.listRuns()).containsExactly(FULL_RUN, FULL_RUN, FULL_RUN);
    }

    @ParameterizedTest
    @CsvSource({
        "LAB_NOISE, true, false, false",
        "LAB_NOISE, false, false, false",
        "ENGINE_NOISE, true, true, false",
        "ENGINE_NOISE, false, false, true",
        ", false, false, true"
    })
    void shouldBlameTheEngineOnlyForItsOwnFailures(
            @Nullable Status noise, boolean hasSucceeded, boolean expectsTrace, boolean expectsFailure) {
        while (runs.needsRun()) {
            runs.addRun(FULL_RUN, hasSucceeded, Optional.ofNullable(noise));
        }

        assertThat(runs.isComplete()).isEqualTo(expectsTrace);
        assertThat(runs.findFailure().isPresent()).isEqualTo(expectsFailure);
    }
}
