package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ProfileStrengthTest {
    private static final Profile BASELINE = Profiles.load(Profiles.CERTIFICATION);

    @Test
    void shouldRankBuiltInProfiles() {
        assertThat(ProfileStrength.isAtLeast(BASELINE, BASELINE)).isTrue();
        assertThat(ProfileStrength.isAtLeast(Profiles.load(Profiles.QUICK), BASELINE))
                .isFalse();
    }

    /** Covers every numeric setting of the record, so a new one that the comparison ignores fails here. */
    @ParameterizedTest
    @MethodSource("listSettings")
    void shouldAcceptOnlyStricterChange(String setting) {
        boolean isStricterWhenHigher = setting.matches(
                "/steps|.*/pairsPerFault|/load/offeredRate|.*/minimum(Proven.*|Hits)|/windows/(quietFloor|barrierTimeout|progressTimeout)");
        boolean isStricterWhenLower =
                setting.matches(".*/batchSize|/windows/(redeliverySlack|drainDeadline)|/timingBounds/(?!minimum).*");
        assertThat(isAtLeastBaseline(setting, 1)).isEqualTo(isStricterWhenHigher);
        assertThat(isAtLeastBaseline(setting, -1)).isEqualTo(isStricterWhenLower);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | workflows: 1900000
            false | experiments: {enabled: false}
            false | experiments: {filter: crash}
            false | faults: {scenarioFilter: crash}
            true  | workflows: 100000, steps: 4000000
            false | workflows: 100000, steps: 4000000, hosts: 400, load: {offeredRate: 160000}
            false | workflows: 100000, steps: 4000000, hosts: 400, faults: {loadCrashes: 40, loadPauses: 40, loadPartitions: 40}
            true  | workflows: 100000, steps: 4000000, hosts: 400, faults: {loadCrashes: 40, loadPauses: 40, loadPartitions: 40}, load: {offeredRate: 160000}
            false | workflows: 100000, steps: 4000000, faults: {loadCrashes: 40000}
            false | workflows: 100000, steps: 4000000, races: {lockstep: 2200, minimumProven: 2000}
            false | workflows: 100000, steps: 4000000, races: {lockstep: 2200, minimumProvenWidest: 200}
            true  | workflows: 100000, steps: 4000000, races: {lockstep: 2200, minimumProven: 2000, minimumProvenWidest: 200}
            false | workflows: 100000, steps: 4000000, faults: {stagedRounds: 24}
            true  | workflows: 100000, steps: 4000000, faults: {stagedRounds: 24, minimumHits: 40}
            false | faults: {stagedRounds: 1000, minimumHits: 2000}
            false | races: {staggered: 45000}
            """)
    void shouldAcceptALargerRunOnlyInProportion(boolean expected, String settings, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(directory.resolve("profile.yaml"), "{" + settings + "}");

        assertThat(ProfileStrength.isAtLeast(Profiles.load(file.toString()), BASELINE))
                .isEqualTo(expected);
    }

    static Stream<String> listSettings() {
        return listLeaves("", Json.MAPPER.<ObjectNode>valueToTree(BASELINE).remove(List.of("name", "guarantees")));
    }

    private static Stream<String> listLeaves(String pointer, JsonNode node) {
        return node.isObject()
                ? node.propertyStream().flatMap(entry -> listLeaves(pointer + "/" + entry.getKey(), entry.getValue()))
                : Stream.of(pointer).filter(_ -> !node.isBoolean());
    }

    private static boolean isAtLeastBaseline(String setting, int change) {
        JsonPointer pointer = JsonPointer.compile(setting);
        JsonNode tree = Json.MAPPER.valueToTree(BASELINE);
        JsonNode value = tree.at(pointer);
        Object changed = value.isTextual() ? Duration.parse(value.asText()).plusMillis(change) : value.asInt() + change;
        tree.withObject(pointer.head()).set(pointer.last().getMatchingProperty(), Json.MAPPER.valueToTree(changed));
        return ProfileStrength.isAtLeast(Json.MAPPER.convertValue(tree, Profile.class), BASELINE);
    }
}
