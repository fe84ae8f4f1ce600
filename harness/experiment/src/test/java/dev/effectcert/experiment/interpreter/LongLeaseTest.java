package dev.effectcert.experiment.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.HoldTimes;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongLeaseTest {
    /** The second row is a lease of 30 s that is renewed halfway. In the third, no lease outlasts {@code recoveryDeadline}. */
    @ParameterizedTest
    @CsvSource({"2, 12, 4500", "15, 36, 30500", "250, 410, 410000", "290, 300, 436000"})
    void shouldHoldAFaultUntilTheWholeLeaseHasExpired(int takeoverSeconds, int deadlineSeconds, int expectedMs) {
        Duration deadline = Duration.ofSeconds(deadlineSeconds);
        Manifest manifest = new Manifest(
                "engine",
                null,
                Guarantee.EFFECTIVELY_ONCE,
                List.of("."),
                List.of(),
                new Timings(Duration.ofSeconds(takeoverSeconds), deadline, Duration.ofSeconds(2), deadline, null),
                new HostSpec(List.of("host"), Map.of(), 2, Duration.ofSeconds(5)),
                List.of());

        HoldTimes times = new HoldTimes(Plan.create(1, Profiles.load(Profiles.QUICK), manifest));

        assertThat(times.getExpiryTime()).hasMillis(expectedMs);
        assertThat(times.getHoldTimeout()).isGreaterThanOrEqualTo(times.getExpiryTime());
    }
}
