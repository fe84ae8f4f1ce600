package dev.effectcert.coordinator.estimate;

import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;

final class TestManifests {
    private TestManifests() {}

    static Manifest createManifest(int takeoverSeconds, int deadlineSeconds, int horizonSeconds) {
        Duration startTimeout = Duration.ofMinutes(1);
        return new Manifest(
                "engine",
                null,
                Guarantee.EFFECTIVELY_ONCE,
                List.of("."),
                List.of(Capability.TIMERS),
                new Timings(
                        Duration.ofSeconds(takeoverSeconds),
                        Duration.ofSeconds(deadlineSeconds),
                        Duration.ofSeconds(1),
                        Duration.ofSeconds(horizonSeconds),
                        null),
                new HostSpec(List.of("host"), Map.of(), 4, startTimeout),
                List.of(new ServiceSpec("store", List.of("store"), Map.of(), List.of(), true, startTimeout)));
    }
}
