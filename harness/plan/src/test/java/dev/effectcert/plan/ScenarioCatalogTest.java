package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import org.junit.jupiter.api.Test;

class ScenarioCatalogTest {

    @Test
    void shouldDisplaceAnOwnerByAResetOnlyUnderConnectionOwnership() {
        Plan leasePlan = PlanTest.createPlan(1, "quick");
        ObjectNode manifest = Json.MAPPER.valueToTree(leasePlan.getManifest());
        Plan plan = Plan.create(
                1,
                leasePlan.getProfile(),
                Json.MAPPER.convertValue(manifest.put("ownership", "connection"), Manifest.class));

        assertThat(leasePlan.getFaults()).extracting(Fault::kind).doesNotContain(Fault.Kind.RESET);
        assertThat(plan.getScenarios())
                .filteredOn(
                        scenario -> scenario.fault() != null && scenario.fault().kind() == Fault.Kind.RESET)
                .extracting(Scenario::name)
                .containsExactly("reset/after-claim", "reset/effect-stored", "stale-owner");
    }

    @Test
    void shouldEndEachLoadFaultFarBelowOrAfterBothTimeouts() {
        assertThat(PlanTest.createPlan(1, "certification").getFaults())
                .extracting(Fault::holdMs)
                .containsOnly(0L, 125L, 4000L);
    }
}
