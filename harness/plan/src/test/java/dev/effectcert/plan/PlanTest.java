package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void shouldPadOnlyPayloadsOfWorkflowWithPayloadSize() {
        Plan plan = createPlan(1, "quick");
        List<PlannedWorkflow> workflows = List.of(
                new PlannedWorkflow(0, PlannedWorkflow.Purpose.SCENARIO, 0, 0, 0, 1, false, false, null, 16_384),
                new PlannedWorkflow(1, PlannedWorkflow.Purpose.SCENARIO, 0, 0, 1, 1, false, false));

        Plan cellPlan = plan.createCellPlan(new HostGroup(0, 0, 3), workflows, List.of(), new TreeSet<>());

        assertThat(cellPlan.getPayload(0)).hasSize(16_384);
        assertThat(cellPlan.getPayload(1)).hasSizeLessThan(16_384);
    }

    @Test
    void shouldPlanTheExactSizeOfACertification() {
        Plan plan = createPlan(1, "certification");

        assertThat(plan.isCertifying()).isTrue();
        List<PlannedWorkflow> workflows = plan.getWorkflows().stream()
                .takeWhile(workflow -> !workflow.isClosing())
                .toList();
        assertThat(workflows).hasSize(50_000);
        assertThat(plan.getWorkflows().stream().skip(workflows.size()))
                .isNotEmpty()
                .allMatch(PlannedWorkflow::isClosing);
        assertThat(workflows.stream().mapToInt(PlannedWorkflow::stepCount).sum())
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
    void shouldKeepEachRaceWithinItsGroup(@ForAll long seed) {
        Plan plan = createPlan(seed, "certification");

        assertThat(plan.getRaces()).allSatisfy(race -> {
            assertThat(race.hosts()).allMatch(plan.getGroups().get(race.group())::containsHost);
            assertThat(plan.getWorkflowOfStep(race.step()).awaitsDispatch()).isTrue();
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
    void shouldCoverEveryRaceAndLoadFaultInTheQuickProfile() {
        Plan plan = createPlan(1, "quick");

        assertThat(plan.isCertifying()).isFalse();

        assertThat(plan.getRaces()).extracting(Race::order).contains(Race.Order.values());
        assertThat(plan.getFaults())
                .extracting(Fault::kind)
                .containsOnly(Fault.Kind.CRASH, Fault.Kind.PAUSE, Fault.Kind.PARTITION);
        assertThat(plan.getFaults())
                .extracting(Fault::anchor)
                .containsAll(EnumSet.complementOf(EnumSet.of(Fault.Anchor.CLAIM_ENTRY)));
    }

    @Test
    void shouldEndEachLoadFaultFarBelowOrAfterBothTimeouts() {
        assertThat(createPlan(1, "certification").getFaults())
                .extracting(Fault::holdMs)
                .containsOnly(125L, 4000L);
    }

    @ParameterizedTest
    @CsvSource({"PT2S, , PT10S", "PT8S, , PT12S", "PT2S, PT4S, PT10S", "PT2S, PT10S, PT15S", "PT2S, PT1H, PT10S"})
    void shouldHoldALiveOwnerPastItsLeaseAndAStepTimeoutWithinTheRecoveryDeadline(
            Duration takeoverTimeout, Duration stepTimeout, Duration expected) {
        Duration second = Duration.ofSeconds(1);
        ObjectNode manifest = Json.MAPPER.valueToTree(createManifest(second));
        manifest.putPOJO("timings", new Timings(takeoverTimeout, Duration.ofSeconds(10), second, second, stepTimeout));

        assertThat(Plan.create(1, Profiles.load("quick"), Json.decode(Json.encode(manifest), Manifest.class))
                        .getLiveOwnerHold())
                .isEqualTo(expected);
    }

    @Test
    void shouldUseTheLargerOfTheFloorAndTwiceTheHorizonAsQuietWindow() {
        assertThat(createPlan(1, "certification").getQuietWindow()).hasSeconds(300);
        assertThat(createPlan(1, "quick").getQuietWindow()).hasSeconds(6);
    }

    @Test
    void shouldRefuseTimingsOutsideTheProfileBounds() {
        assertThatThrownBy(() -> Plan.create(1, Profiles.load("quick"), createManifest(Duration.ofHours(13))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("timings.redeliveryHorizon: must be at most 12h, but is 13h")
                .hasMessageContaining("configure a shorter one in the engine");
    }

    @ParameterizedTest
    @CsvSource({"quick, 15", "thorough, 30", "certification, 60", "certification, 240"})
    void shouldAdmitTheDefaultLeasesOfPopularEngines(String profile, int leaseMinutes) {
        Duration lease = Duration.ofMinutes(leaseMinutes);

        Plan plan = Plan.create(1, Profiles.load(profile), createLeaseManifest(lease, List.of()));

        assertThat(plan.getLiveOwnerHold()).isGreaterThan(lease);
        assertThat(plan.getQuietWindow()).isGreaterThan(lease.multipliedBy(2));
    }

    @Test
    void shouldRefuseSchedulesWhoseTicksWouldEndBeforeTheRecovery() {
        Profile profile = Profiles.load("thorough");
        List<Capability> schedules = List.of(Capability.SCHEDULES);

        assertThat(Plan.create(1, profile, createLeaseManifest(Duration.ofHours(1), schedules)))
                .isNotNull();
        assertThatThrownBy(() -> Plan.create(1, profile, createLeaseManifest(Duration.ofHours(4), schedules)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("timings.recoveryDeadline: must be at most 1h20m with the capability schedules")
                .hasMessageContaining("omit that capability");
    }

    private static Manifest createLeaseManifest(Duration lease, List<Capability> capabilities) {
        ObjectNode manifest = Json.MAPPER.valueToTree(createManifest(lease));
        Duration deadline = lease.plusMinutes(10);
        manifest.putPOJO("timings", new Timings(lease, deadline, Duration.ofSeconds(1), deadline, null));
        manifest.putPOJO("capabilities", capabilities);
        return Json.decode(Json.encode(manifest), Manifest.class);
    }

    @ParameterizedTest
    @CsvSource({"quick, 0", "thorough, 1", "certification, 1"})
    void shouldCrashTheServicesOnceMostWorkflowsAreStored(String profile, int expectedCount) {
        Plan plan = createPlan(1, profile);

        assertThat(plan.getFaults())
                .filteredOn(fault -> fault.role() == Fault.Role.SERVICES)
                .hasSize(expectedCount)
                .allMatch(fault -> fault.group() == 0
                        && plan.getWorkflowOfStep(fault.step()).index()
                                > plan.getWorkflows().size() * 0.8);
    }

    @Test
    void shouldRoundTripProfileAndManifestThroughJson() {
        Plan plan = createPlan(1, "quick");

        assertThat(Json.decode(Json.encode(plan.getProfile()), Profile.class)).isEqualTo(plan.getProfile());
        assertThat(Json.decode(Json.encode(plan.getManifest()), Manifest.class)).isEqualTo(plan.getManifest());
    }
}
