package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleFileTest {
    @ParameterizedTest
    @ValueSource(strings = {Profiles.QUICK, Profiles.CERTIFICATION})
    void shouldDecodeWhatWasEncoded(String profile) {
        Plan plan = PlanTest.createPlan(3, profile);

        Plan decoded = Plan.decodeSchedule(plan.encodeSchedule(), plan.getProfile(), plan.getManifest());

        assertThat(decoded.getSchedule().equals(plan.getSchedule())).isTrue();
        assertThat(decoded.encodeSchedule()).isEqualTo(plan.encodeSchedule());
        assertThat(decoded.computeScheduleDigest()).isEqualTo(plan.computeScheduleDigest());
        assertThat(decoded.getPayload(3999)).isEqualTo(plan.getPayload(3999));
    }

    @ParameterizedTest
    @CsvSource({
        "'', races, races",
        "'', faults, faults",
        "'', workflows, workflows",
        "/settings, gatedSteps, settings.gatedSteps",
        "/settings, certifying, settings.certifying",
        "/workflows, branched, workflows.branched",
        "/races/2, hosts, races[2].hosts",
        "/faults/0, hosts, faults[0].hosts"
    })
    void shouldNameTheFileAndAMissingOrNullField(String parentPointer, String key, String expectedPath) {
        Plan plan = PlanTest.createPlan(3, Profiles.QUICK);
        ObjectNode schedule = Json.decode(plan.encodeSchedule(), ObjectNode.class);
        ObjectNode parent = (ObjectNode) schedule.requiredAt(parentPointer);
        parent.putNull(key);
        byte[] withNull = Json.encode(schedule);
        parent.remove(key);

        for (byte[] json : List.of(withNull, Json.encode(schedule))) {
            assertThatThrownBy(() -> Plan.decodeSchedule(json, plan.getProfile(), plan.getManifest()))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessage("schedule.json is malformed: " + expectedPath + ": is missing or null");
        }
    }

    @Test
    void shouldRefuseColumnsOfDifferentLengths() {
        Plan plan = PlanTest.createPlan(3, Profiles.QUICK);
        byte[] json = new String(plan.encodeSchedule(), StandardCharsets.UTF_8)
                .replace("\"stepCounts\":[", "\"stepCounts\":[1,")
                .getBytes(StandardCharsets.UTF_8);

        assertThatThrownBy(() -> Plan.decodeSchedule(json, plan.getProfile(), plan.getManifest()))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("differ in length");
    }
}
