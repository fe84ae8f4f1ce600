package dev.effectcert.plan.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are those of harness 0.1.0. If one differs, copy the code that changed into this package. */
class Version1MigrationTest {
    @ParameterizedTest
    @CsvSource({
        "branches, certification, cda079f880e9a8562b4a8cedbb63a4b77f2e02c2d391d13522d96ff5f0dddf4e",
        "branches, groups, 713f7b15e851d7209e175f791005f79ae11df504ed5972551d92fccf1802958b",
        "branches, quick, 54f9887511995b46e1049e8512a946d9ba9dc943c1220a539c8828f840da6088",
        "leases, certification, 817b634a7259114d1a49a77cc234f82255d6b330a9632612f4f7715fbab8361d",
        "leases, groups, f082e98de07a9e68e8212aa33176fe186895586bd9e581c21369ac37585bd3ba",
        "leases, quick, bd52d25b90692e5a413dca5fd2ce457ba856b9f9d2575c4779d31de377a356a3",
        "peers, certification, d34ea53ebc801abb7fc16acb6e1f62954bb6c7a017ee9a446ea170bd0da9d7da",
        "peers, groups, d8b690496cb6fd8b79fc087c91d99fe7035d6b378909f3200f5ef092f297f646",
        "peers, quick, 1fb65807c27166ff01e719d11d226bd3a39aca272e88e840cc324ed66a1abfbc"
    })
    void shouldRebuildReleasedSchedule(String manifest, String profile, String expectedHash) throws IOException {
        assertThat(rebuildPlan(manifest, profile).computeScheduleDigest()).isEqualTo("sha256:" + expectedHash);
    }

    @ParameterizedTest
    @CsvSource({
        "branches, certification, PT8M, PT8M20S, PT1S",
        "leases, quick, PT1M, PT1M4S, PT0.5S",
        "peers, quick, PT5S, PT15S, PT0.2S"
    })
    void shouldRebuildReleasedThresholds(
            String manifest, String profile, Duration quietWindow, Duration drainDeadline, Duration stallThreshold)
            throws IOException {
        Plan plan = rebuildPlan(manifest, profile);

        assertThat(plan.getQuietWindow()).isEqualTo(quietWindow);
        assertThat(plan.getDrainDeadline()).isEqualTo(drainDeadline);
        assertThat(plan.getStallThreshold()).isEqualTo(stallThreshold);
    }

    @ParameterizedTest
    @CsvSource({
        "0, key-654-key-, 64",
        "23, key-654-key-, 64",
        "24, key-344-key-, 16",
        "25, key-7416-key, 64",
        "1000, key-47-key-4, 16",
        "3999, key-2785-key, 64"
    })
    void shouldRebuildReleasedPayloads(int step, String expectedPrefix, int expectedLength) throws IOException {
        assertThat(rebuildPlan("leases", "quick").getPayload(step))
                .startsWith(expectedPrefix)
                .hasSize(expectedLength);
    }

    @Test
    void shouldRebuildReleasedGatedSteps() throws IOException {
        Plan plan = rebuildPlan("branches", "groups");

        assertThat(IntStream.range(0, plan.getStepCount()).filter(plan::isGated).sum())
                .isEqualTo(87096);
    }

    /** The inputs are in their stored form, so that they follow neither today's built-in profiles nor its validation. */
    private static Plan rebuildPlan(String manifest, String profile) throws IOException {
        try (InputStream input = Version1MigrationTest.class.getResourceAsStream("inputs.json")) {
            JsonNode inputs = Json.MAPPER.readTree(input);
            return Version1Migration.rebuildPlan(
                    7,
                    Json.MAPPER.treeToValue(inputs.get(profile), Profile.class),
                    Json.MAPPER.treeToValue(inputs.get(manifest), Manifest.class));
        }
    }
}
