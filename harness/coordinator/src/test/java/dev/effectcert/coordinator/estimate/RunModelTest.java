package dev.effectcert.coordinator.estimate;

import static dev.effectcert.coordinator.estimate.TestManifests.createManifest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunModelTest {
    private static final Profile THOROUGH = Profiles.load("thorough");
    private static final Manifest SHORT_LEASE = createManifest(2, 10, 5);

    @Test
    void shouldCountOnlyTheScenariosOfAProfileWithoutExperiments() {
        Profile quick = Profiles.load("quick");

        assertThat(RunModel.estimateRun(SHORT_LEASE, quick, 4).experimentCount())
                .isEqualTo(Plan.create(1, quick, SHORT_LEASE).getScenarios().size());
        assertThat(RunModel.estimateRun(SHORT_LEASE, THOROUGH, 4).experimentCount())
                .isGreaterThan(500);
    }

    @Test
    void shouldTakeLongerOnFewerCoresForAboutTheSameCost() {
        RunEstimate small = RunModel.estimateRun(SHORT_LEASE, THOROUGH, 2);
        RunEstimate large = RunModel.estimateRun(SHORT_LEASE, THOROUGH, 8);

        assertThat(small.duration()).isGreaterThan(large.duration().multipliedBy(2));
        assertThat(small.coreHours()).isBetween(large.coreHours() / 2, large.coreHours() * 2);
    }

    @Test
    void shouldWaitForTheTracedTakeoversAndTheQuietWindowOnAnyNumberOfCores() {
        Duration lease = Duration.ofHours(1);

        RunEstimate estimate = RunModel.estimateRun(createManifest(3600, 4000, 4000), THOROUGH, 1000);

        // Three traced runs each wait for a takeover and a heartbeat, and the quiet lasts three horizons.
        assertThat(estimate.duration()).isGreaterThan(lease.multipliedBy(9));
    }

    @Test
    void shouldProposeNothingForShortTimings() {
        assertThat(ShorterTimings.listProposals(SHORT_LEASE, THOROUGH, 32)).isEmpty();
    }

    @Test
    void shouldProposeAShorterLeaseWithTheTimingsThatFollowFromIt() {
        assertThat(ShorterTimings.listProposals(createManifest(1500, 2400, 2400), THOROUGH, 32))
                .singleElement()
                .satisfies(proposal -> {
                    assertThat(proposal.timings())
                            .containsOnlyKeys("takeoverTimeout", "recoveryDeadline", "redeliveryHorizon");
                    assertThat(proposal.proposedDuration().multipliedBy(20)).isLessThan(proposal.declaredDuration());
                });
    }

    @Test
    void shouldProposeOnlyTheTimingThatIsLongBesideAShortLease() {
        assertThat(ShorterTimings.listProposals(createManifest(2, 10, 600), THOROUGH, 32))
                .map(ShorterTimings.Proposal::timings)
                .containsExactly(Map.of("redeliveryHorizon", Duration.ofSeconds(10)));
        assertThat(ShorterTimings.listProposals(createManifest(2, 600, 5), THOROUGH, 32))
                .map(ShorterTimings.Proposal::timings)
                .containsExactly(Map.of("recoveryDeadline", Duration.ofSeconds(20)));
    }
}
