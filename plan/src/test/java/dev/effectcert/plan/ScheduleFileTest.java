package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.InvalidInputException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
