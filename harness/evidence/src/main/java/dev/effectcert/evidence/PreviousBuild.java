package dev.effectcert.evidence;

import dev.effectcert.protocol.config.FieldChecks;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.HostSpec;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The build from which a run's upgrade experiments start. Only its hosts run, on the services of the run's own build.
 *
 * @param directory the path of its manifest's directory, relative to that of the run's manifest; empty once published
 */
public record PreviousBuild(
        String buildDigest, @Nullable String version, HostSpec host, List<Capability> capabilities, String directory) {
    private static final FieldChecks CHECKS = new FieldChecks("the manifest of --upgrade-from");

    public static PreviousBuild create(String buildDigest, Manifest manifest, String directory) {
        return new PreviousBuild(buildDigest, manifest.version(), manifest.host(), manifest.capabilities(), directory);
    }

    /** Refuses a {@code previous} build whose hosts cannot run on the services of {@code next}, or be judged by its manifest. */
    public static void checkCompatibility(Manifest previous, Manifest next) {
        CHECKS.require(
                previous.host().image() == null && next.listImages().isEmpty(),
                "image",
                "an upgrade from or to a build with an image is not supported");
        requireEqual("guarantee", previous.guarantee(), next.guarantee());
        requireEqual("assignment", previous.hasServerAssignment(), next.hasServerAssignment());
        requireEqual("ownership", previous.hasConnectionOwnership(), next.hasConnectionOwnership());
        requireEqual(
                "capabilities: peer-links",
                previous.capabilities().contains(Capability.PEER_LINKS),
                next.capabilities().contains(Capability.PEER_LINKS));
        Timings timings = previous.timings();
        requireEqual(
                "timings.stepTimeout", timings.stepTimeout(), next.timings().stepTimeout());
        requireNoLonger(
                "timings.recoveryDeadline",
                timings.recoveryDeadline(),
                next.timings().recoveryDeadline());
        requireNoLonger(
                "timings.redeliveryHorizon",
                timings.redeliveryHorizon(),
                next.timings().redeliveryHorizon());
        for (ServiceSpec service : previous.services()) {
            CHECKS.require(
                    next.services().stream().anyMatch(other -> hasSameLinks(service, other)),
                    "services",
                    "the new build has no service \"%s\" with the same claimLink, replicas and ports"
                            .formatted(service.name()));
        }
    }

    private static boolean hasSameLinks(ServiceSpec previous, ServiceSpec next) {
        return previous.name().equals(next.name())
                && previous.claimLink() == next.claimLink()
                && Objects.equals(previous.replicas(), next.replicas())
                && Objects.equals(previous.ports(), next.ports());
    }

    private static void requireEqual(String field, @Nullable Object previous, @Nullable Object next) {
        CHECKS.require(Objects.equals(previous, next), field, "must equal that of the new build");
    }

    private static void requireNoLonger(String field, Duration previous, Duration next) {
        CHECKS.require(
                previous.compareTo(next) <= 0,
                field,
                "must not exceed that of the new build, by which both are judged");
    }
}
