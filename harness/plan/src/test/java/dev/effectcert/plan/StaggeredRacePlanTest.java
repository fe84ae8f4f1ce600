package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StaggeredRacePlanTest {
    @Test
    void shouldSpreadEachKindEvenlyOverTheGroups() {
        Plan plan = Plan.create(
                1,
                Profiles.load(Profiles.CERTIFICATION),
                Manifests.load(Path.of("../../engines/reference/engine.yaml")));

        Map<String, List<Integer>> groupsByKind = plan.getRaces().stream()
                .filter(race -> race.order() == Race.Order.AFTER_CLAIM || race.order() == Race.Order.AFTER_COMPLETION)
                .collect(Collectors.groupingBy(
                        race -> race.order() + "/" + race.heldReply(),
                        Collectors.mapping(Race::group, Collectors.toList())));

        assertThat(plan.getGroups()).hasSize(12);
        assertThat(groupsByKind.values())
                .hasSize(6)
                .allSatisfy(groups -> assertThat(plan.getGroups())
                        .map(group -> Collections.frequency(groups, group.index()))
                        .containsOnly(1, 2));
    }
}
