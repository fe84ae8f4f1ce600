package dev.effectcert.verdict;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Describes small runs: hosts 0 to 3 on agent 0, hosts 4 to 7 on agent 1, and two shards. */
final class Runs {
    static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(2);

    private Runs() {}

    /** Declares an ack timeout of 1 s, a recovery deadline of 10 s and a horizon of 3 s, which has 2 s of slack. */
    static Manifest createManifest(Guarantee guarantee, Duration takeoverTimeout, Capability... capabilities) {
        return createManifestWithStepTimeout(guarantee, takeoverTimeout, null, capabilities);
    }

    static Manifest createManifestWithStepTimeout(
            Guarantee guarantee, Duration takeoverTimeout, Duration stepTimeout, Capability... capabilities) {
        var startTimeout = Duration.ofMinutes(1);
        return new Manifest(
                "engine",
                "1.0",
                guarantee,
                List.of("."),
                List.of(capabilities),
                new Timings(
                        takeoverTimeout,
                        Duration.ofSeconds(10),
                        Duration.ofSeconds(1),
                        Duration.ofSeconds(3),
                        stepTimeout),
                new HostSpec(List.of("host"), Map.of(), 4, startTimeout),
                List.of(new ServiceSpec("store", List.of("store"), Map.of(), List.of(), true, startTimeout)));
    }

    /** Plans two lockstep races each at widths 2 and 4, and requires three of them, both wide ones included. */
    static RunDescription describeRun(Manifest manifest, int workflowCount, int stepCount) {
        Profile quick = Profiles.load(Profiles.QUICK);
        var timeout = Duration.ofSeconds(15);
        var profile = new Profile(
                "test",
                8,
                workflowCount,
                stepCount,
                quick.guarantees(),
                quick.load(),
                new Profile.Races(new TreeMap<>(Map.of(2, 1, 4, 1)), 4, 2, 1, 0, 0, 3, 2),
                new Profile.Faults(2, 0, 0, 0, 1),
                new Profile.Windows(
                        Duration.ofSeconds(6),
                        timeout,
                        Duration.ofSeconds(2),
                        timeout,
                        timeout,
                        Duration.ofSeconds(2),
                        timeout),
                quick.timingBounds());
        return new RunDescription("run-1", "0.1.0", "build-digest", 1, manifest, profile, 2, 1, 2);
    }
}
