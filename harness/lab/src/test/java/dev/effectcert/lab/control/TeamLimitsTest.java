package dev.effectcert.lab.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.coordinator.estimate.RunEstimate;
import dev.effectcert.coordinator.estimate.RunModel;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.config.RunLimits;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TeamLimitsTest {
    private static final TeamLimits DEFAULT = TeamLimits.resolveLimits(LabLimits.DEFAULT, "red");

    @Test
    void shouldRefuseAQuietWindowOfHoursByDefault() {
        assertThat(describeExcess("{extends: quick, windows: {quietFloor: 8h30m}}", 32))
                .get()
                .asString()
                .contains("quiet window of 8h30m", "limit of team red is 2h", "limits.byTeam.red.runDuration");
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 800})
    void shouldAcceptACertificationByDefault(int coreCount) {
        assertThat(describeExcess("extends: certification", coreCount)).isEmpty();
    }

    @Test
    void shouldRefuseAShortRunThatCostsTooMuch() {
        assertThat(DEFAULT.describeExcess(new RunEstimate(Duration.ofMinutes(20), 21, 0, 1), Duration.ofMinutes(5)))
                .get()
                .asString()
                .contains("21.00 core-hours", "20.00 core-hours", "limits.byTeam.red.runCoreHours");
    }

    @Test
    void shouldOverrideOnlyTheGivenLimitOfTheGivenTeam() {
        Duration hour = Duration.ofHours(1);
        LabLimits limits = new LabLimits(
                1, 1, hour, 1, hour, 5, Map.of("red", new RunLimits(hour.multipliedBy(9), null)), 1, hour, hour);

        assertThat(TeamLimits.resolveLimits(limits, "red")).isEqualTo(new TeamLimits("red", hour.multipliedBy(9), 5));
        assertThat(TeamLimits.resolveLimits(limits, "blue")).isEqualTo(new TeamLimits("blue", hour, 5));
    }

    private static Optional<String> describeExcess(String profileYaml, int coreCount) {
        Plan plan = Plan.create(
                1,
                Profiles.parseYaml("profile", profileYaml),
                Manifests.load(Path.of("../../engines/reference/engine.yaml")));
        return DEFAULT.describeExcess(RunModel.estimateRun(plan, coreCount), plan.getQuietWindow());
    }
}
