package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.UpgradeExperiments;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequiredHoldsTest {
    private static final Duration DEADLINE = Duration.ofSeconds(30);

    /** The previous build's lease can be as long as its {@code recoveryDeadline}, whatever the new build declares. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldHoldALiveOwnerForTheLongestLeaseOfThePreviousBuild(boolean hasTakeover) {
        Manifest manifest = new Manifest(
                "engine",
                null,
                Guarantee.EXACTLY_ONCE,
                List.of("."),
                List.of(),
                new Timings(
                        hasTakeover ? Duration.ofSeconds(1) : null, DEADLINE, Duration.ofSeconds(1), DEADLINE, null),
                new HostSpec(List.of("host"), Map.of(), 2, Duration.ofSeconds(5)),
                List.of());
        HoldTimes times = new HoldTimes(Plan.create(1, Profiles.load(Profiles.QUICK), manifest));
        List<Duration> holds = new ArrayList<>();
        for (Experiment experiment : UpgradeExperiments.listExperiments(manifest, List.of())) {
            for (int index = 0; index < experiment.injections().size(); index++) {
                Injection injection = experiment.injections().get(index);
                if (injection.point().kind() == Point.Kind.GATE
                        && (injection.action() == ActionKind.HOLD_STEP
                                || injection.action() == ActionKind.UPGRADE_OTHER_HOST)) {
                    holds.add(
                            RequiredHolds.forInjection(times, experiment, index).ownerHold());
                }
            }
        }

        assertThat(holds).isNotEmpty().containsOnly(DEADLINE);
    }
}
