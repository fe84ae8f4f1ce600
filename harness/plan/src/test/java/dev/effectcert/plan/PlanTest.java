package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PlanTest {
    static Manifest createManifest(Duration redeliveryHorizon) {
        return createManifest(redeliveryHorizon, 4);
    }

    private static Manifest createManifest(Duration redeliveryHorizon, int executors) {
        var timeout = Duration.ofMinutes(1);
        return new Manifest(
                "engine",
                null,
                Guarantee.EXACTLY_ONCE,
                List.of("."),
                List.of(Capability.PARALLEL_BRANCHES),
                new Timings(
                        Duration.ofSeconds(2), Duration.ofSeconds(10), Duration.ofSeconds(1), redeliveryHorizon, null),
                new HostSpec(List.of("host"), Map.of(), executors, timeout),
                List.of(new ServiceSpec("store", List.of("store"), Map.of(), List.of(), true, timeout)));
    }

    static Plan createPlan(long seed, String profile) {
        return Plan.create(seed, Profiles.load(profile), createManifest(Duration.ofSeconds(3)));
    }

    @Test
    void shouldPlanTheExactSizeOfACertification() {
        Plan plan = createPlan(1, "certification");

        assertThat(plan.isCertifying()).isTrue();
        assertThat(plan.getWorkflows()).hasSize(50_000);
        assertThat(plan.getWorkflows().stream()
                        .mapToInt(PlannedWorkflow::stepCount)
                        .sum())
                .isEqualTo(2_000_000);
        assertThat(plan.getGroups().stream().mapToInt(HostGroup::hostCount).sum())
                .isEqualTo(200);
        assertThat(plan.getRaces())
                .filteredOn(race ->
                        race.order() == Race.Order.LOCKSTEP && race.hosts().size() == 16)
                .hasSize(132);
    }

    @Property(tries = 20, seed = "1")
    void shouldDeriveTheScheduleFromTheSeedAlone(@ForAll long seed) {
        assertThat(createPlan(seed, "quick").computeScheduleDigest())
                .isEqualTo(createPlan(seed, "quick").computeScheduleDigest())
                .isNotEqualTo(createPlan(seed + 1, "quick").computeScheduleDigest());
    }

    @Property(tries = 3, seed = "2")
    void shouldKeepEachRaceAndScenarioWithinItsGroup(@ForAll long seed) {
        Plan plan = createPlan(seed, "certification");

        assertThat(plan.getRaces()).allSatisfy(race -> {
            assertThat(race.hosts()).allMatch(plan.getGroups().get(race.group())::containsHost);
            assertThat(plan.getWorkflowOfStep(race.step()).awaitsDispatch()).isTrue();
        });
        assertThat(plan.getScenariosAndSpares()).allSatisfy(scenario -> {
            assertThat(List.of(scenario.owner(), scenario.rival()))
                    .doesNotHaveDuplicates()
                    .allMatch(plan.getGroups().get(scenario.group())::containsHost);
            assertThat(plan.isGated(scenario.step())).isTrue();
        });
    }

    @Test
    void shouldRaceTwoDispatchesWithinAHostThatDeclaresOneExecutor() {
        Plan plan = Plan.create(1, Profiles.load("quick"), createManifest(Duration.ofSeconds(3), 1));

        assertThat(plan.getRaces())
                .filteredOn(race -> race.hosts().stream().distinct().count() == 1)
                .extracting(race -> race.hosts().size())
                .containsExactly(2, 2);
        assertThat(plan.getRaces()).allMatch(race -> plan.isGated(race.step()));
    }

    @Test
    void shouldCoverEveryScenarioInTheQuickProfile() {
        Plan plan = createPlan(1, "quick");

        assertThat(plan.isCertifying()).isFalse();
        assertThat(plan.getScenarios()).extracting(Scenario::kind).contains(Scenario.Kind.values());
        assertThat(plan.getRaces()).extracting(Race::order).contains(Race.Order.values());
        assertThat(plan.getFaults())
                .extracting(Fault::kind)
                .containsAll(EnumSet.complementOf(EnumSet.of(Fault.Kind.RESET)));
        assertThat(plan.getFaults()).extracting(Fault::anchor).contains(Fault.Anchor.values());
    }

    @Test
    void shouldPlanEachSpareInTheGroupOfTheFirstScenarioWithItsName() {
        Plan plan = createPlan(1, "certification");
        Map<String, Integer> firstGroups = plan.getScenarios().stream()
                .collect(Collectors.toMap(Scenario::name, Scenario::group, (first, _) -> first));

        assertThat(createPlan(1, "quick").getScenarios())
                .extracting(Scenario::name)
                .doesNotHaveDuplicates();
        assertThat(plan.getSpareRounds()).hasSize(46).allSatisfy(round -> {
            assertThat(round).allMatch(spare -> spare.group() == firstGroups.get(spare.name()));
            assertThat(round)
                    .extracting(Scenario::name)
                    .doesNotHaveDuplicates()
                    .contains(
                            "stale-owner",
                            "parallel-branches",
                            "successor-crash",
                            "branch-crash/1",
                            "branch-crash/2",
                            "service-restart");
        });
        assertThat(plan.getSpareRounds().subList(0, 2)).allMatch(round -> round.size() == firstGroups.size());
    }

    @Property(tries = 20, seed = "3")
    void shouldCrashBothBranchesAndNoHostThatAnotherJointScenarioNeeds(@ForAll long seed) {
        Plan plan = createPlan(seed, "quick");
        List<Scenario> scenarios = plan.getScenarios().stream()
                .filter(scenario -> scenario.kind().sharesServiceCrash())
                .toList();

        assertThat(scenarios)
                .filteredOn(scenario -> scenario.kind() == Scenario.Kind.BRANCH_CRASH)
                .extracting(scenario -> scenario.step()
                        - plan.getWorkflowOfStep(scenario.step()).firstStep())
                .containsExactly(1, 2);
        assertThat(scenarios)
                .filteredOn(
                        scenario -> scenario.fault() != null && scenario.fault().role() == Fault.Role.EXECUTOR)
                .hasSize(3)
                .allSatisfy(crash -> assertThat(scenarios)
                        .filteredOn(other -> other.owner() == crash.owner() || other.rival() == crash.owner())
                        .containsExactly(crash));
    }

    @Test
    void shouldUseTheLargerOfTheFloorAndTwiceTheHorizonAsQuietWindow() {
        assertThat(createPlan(1, "certification").getQuietWindow()).hasSeconds(300);
        assertThat(createPlan(1, "quick").getQuietWindow()).hasSeconds(6);
    }

    @Test
    void shouldRefuseTimingsOutsideTheProfileBounds() {
        assertThatThrownBy(() -> Plan.create(1, Profiles.load("quick"), createManifest(Duration.ofHours(5))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("timings.redeliveryHorizon: must be from 0.2s to 30m, but is 5h");
    }

    @Test
    void shouldRoundTripProfileAndManifestThroughJson() {
        Plan plan = createPlan(1, "quick");

        assertThat(Json.decode(Json.encode(plan.getProfile()), Profile.class)).isEqualTo(plan.getProfile());
        assertThat(Json.decode(Json.encode(plan.getManifest()), Manifest.class)).isEqualTo(plan.getManifest());
    }
}
