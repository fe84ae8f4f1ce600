package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ScenarioCatalogTest {
    private static final Manifest MANIFEST = PlanTest.createManifest(Duration.ofSeconds(3));

    @Test
    void shouldDisplaceAnOwnerByAResetOnlyUnderConnectionOwnership() {
        assertThat(listNames(MANIFEST, ActionKind.RESET_CONNECTIONS)).isEmpty();
        assertThat(listNames(editManifest(tree -> tree.put("ownership", "connection")), ActionKind.RESET_CONNECTIONS))
                .containsExactlyInAnyOrder(
                        "reset/after-claim", "reset/effect-stored", "stale-owner", "restart-after-takeover");
    }

    @Test
    void shouldRaceTheMembersOnlyOfAReplicatedServerThatAssignsSteps() {
        Consumer<ObjectNode> assign = tree -> tree.put("assignment", "server");
        Consumer<ObjectNode> replicate = tree -> tree.withObject("/services/0").put("replicas", 3);

        assertThat(listNames(editManifest(assign), ActionKind.RACE_MEMBERS)).isEmpty();
        assertThat(listNames(editManifest(replicate), ActionKind.RACE_MEMBERS)).isEmpty();
        assertThat(listNames(editManifest(assign.andThen(replicate)), ActionKind.RACE_MEMBERS))
                .containsExactly("member-race");
    }

    @Test
    void shouldLeaveOutFaultsOnServicesThatAnEngineLacks() {
        Manifest manifest = editManifest(tree -> tree.putArray("services"));

        assertThat(listNames(manifest, ActionKind.CRASH_SERVICES)).isEmpty();
        assertThat(listNames(manifest, ActionKind.LOSE_REPLIES)).isEmpty();
        assertThat(listNames(manifest, ActionKind.CRASH_HOST))
                .contains("successor-crash", "branch-crash/1", "branch-crash/2");
        assertThat(listNames(manifest, ActionKind.CRASH_ALL_HOSTS)).containsExactly("resubmission-after-restart");
    }

    @Test
    void shouldGiveEachRoundItsOwnExperiments() {
        List<Scenario> scenarios = ScenarioCatalog.listScenarios(MANIFEST, 3);

        assertThat(ScenarioCatalog.listScenarios(MANIFEST, 1))
                .filteredOn(scenario -> scenario.experiment().repetition() == null)
                .map(Scenario::name)
                .isNotEmpty()
                .doesNotHaveDuplicates();
        assertThat(scenarios).map(scenario -> scenario.experiment().computeId()).doesNotHaveDuplicates();
        assertThat(scenarios)
                .filteredOn(scenario -> scenario.name().equals("pause/after-claim"))
                .hasSize(3);
    }

    @Test
    void shouldAwaitTheSuccessorOfEveryHostEvenInOneRound() {
        assertThat(listFirstHosts(MANIFEST, 1, "crash/effect-stored")).containsExactly(0, 1, 2);
        assertThat(listFirstHosts(MANIFEST, 1, "slow-step")).containsExactly(0);
        assertThat(listFirstHosts(MANIFEST, 4, "slow-step")).containsExactly(0, 1, 2, 0);
        assertThat(listFirstHosts(
                        editManifest(tree -> tree.putArray("capabilities").add("peer-links")),
                        1,
                        "partition/after-claim/all/both"))
                .containsExactly(0, 1, 2, 0, 1, 2);
    }

    @Test
    void shouldTestOnlyADeclaredClaimAhead() {
        Manifest undeclared = editManifest(tree -> tree.putArray("capabilities").add("signals"));
        Manifest declared = editManifest(
                tree -> tree.put("claimsAhead", true).putArray("capabilities").add("signals"));

        assertThat(listNames(undeclared, ActionKind.PAUSE_OTHER_HOSTS)).isEmpty();
        assertThat(listNames(declared, ActionKind.PAUSE_OTHER_HOSTS))
                .containsExactly("claims-ahead/signals/loss", "claims-ahead/signals/control");
    }

    private static List<Integer> listFirstHosts(Manifest manifest, int roundCount, String name) {
        return ScenarioCatalog.listScenarios(manifest, roundCount).stream()
                .filter(scenario -> scenario.name().equals(name))
                .map(scenario -> scenario.experiment().computeFirstHost())
                .toList();
    }

    @Test
    void shouldStoreTheScenariosInTheSchedule() {
        Plan plan = PlanTest.createPlan(1, "quick");

        assertThat(Plan.decodeSchedule(plan.encodeSchedule(), plan.getProfile(), MANIFEST)
                        .getScenarios())
                .isEqualTo(ScenarioCatalog.listScenarios(MANIFEST, 1));
    }

    private static Manifest editManifest(Consumer<ObjectNode> edit) {
        ObjectNode tree = Json.MAPPER.valueToTree(MANIFEST);
        edit.accept(tree);
        return Json.MAPPER.convertValue(tree, Manifest.class);
    }

    private static List<String> listNames(Manifest manifest, ActionKind action) {
        return ScenarioCatalog.listScenarios(manifest, 1).stream()
                .filter(scenario ->
                        scenario.experiment().injections().stream().anyMatch(injection -> injection.action() == action))
                .map(Scenario::name)
                .distinct()
                .toList();
    }
}
