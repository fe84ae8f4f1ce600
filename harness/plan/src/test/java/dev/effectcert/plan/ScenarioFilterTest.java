package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.protocol.InvalidInputException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioFilterTest {
    @Test
    void shouldSelectScenariosAndLeaveTheMainDeploymentUnchanged() {
        Plan filtered = createPlan("^crash/after");
        Plan whole = PlanTest.createPlan(1, "quick");

        assertThat(filtered.getScenarios())
                .extracting(Scenario::name)
                .containsOnly("crash/after-claim", "crash/after-ack");
        assertThat(filtered.getWorkflows()).isEqualTo(whole.getWorkflows());
        assertThat(filtered.getRaces()).isEqualTo(whole.getRaces());
        assertThat(filtered.getFaults()).isEqualTo(whole.getFaults());
    }

    @ParameterizedTest
    @CsvSource({"absent, matches none of this engine's scenarios", "(, is not a regular expression"})
    void shouldRefuseFilter(String filter, String expectedMessage) {
        assertThatThrownBy(() -> createPlan(filter))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("faults.scenarioFilter", expectedMessage);
    }

    private static Plan createPlan(String filter) {
        Profile profile = Profiles.parseYaml("profile", "{extends: quick, faults: {scenarioFilter: '" + filter + "'}}");
        return Plan.create(1, profile, PlanTest.createManifest(Duration.ofSeconds(3)));
    }
}
