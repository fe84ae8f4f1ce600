package dev.effectcert.protocol.manifest;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code engine.yaml}, with defaults applied.
 *
 * @param files the files and directories that make up the build, relative to the manifest's directory
 * @param ownership null stands for the default of {@code assignment}, so that a stored manifest without the key keeps its bytes and digest
 * @param assignment null stands for {@code claim}, for the same reason
 * @param claimsAhead whether an executor may claim a step before its timer, signal or tick is due; null if undeclared
 */
public record Manifest(
        String name,
        @Nullable String version,
        Guarantee guarantee,
        @Nullable OwnershipKind ownership,
        @Nullable AssignmentKind assignment,
        @Nullable Boolean claimsAhead,
        List<String> files,
        List<Capability> capabilities,
        Timings timings,
        HostSpec host,
        List<ServiceSpec> services) {
    /** Creates a manifest with the default ownership. */
    public Manifest(
            String name,
            @Nullable String version,
            Guarantee guarantee,
            List<String> files,
            List<Capability> capabilities,
            Timings timings,
            HostSpec host,
            List<ServiceSpec> services) {
        this(name, version, guarantee, null, files, capabilities, timings, host, services);
    }

    /** Creates a manifest without {@code assignment} and {@code claimsAhead}. */
    public Manifest(
            String name,
            @Nullable String version,
            Guarantee guarantee,
            @Nullable OwnershipKind ownership,
            List<String> files,
            List<Capability> capabilities,
            Timings timings,
            HostSpec host,
            List<ServiceSpec> services) {
        this(name, version, guarantee, ownership, null, null, files, capabilities, timings, host, services);
    }

    public boolean hasConnectionOwnership() {
        return ownership == null ? hasServerAssignment() : ownership == OwnershipKind.CONNECTION;
    }

    public boolean hasServerAssignment() {
        return assignment == AssignmentKind.SERVER;
    }

    /** Returns whether one process of the services can fail while another keeps running. */
    public boolean hasSeveralMembers() {
        return services.stream().mapToInt(ServiceSpec::countMembers).sum() > 1;
    }

    public List<String> listImages() {
        return Stream.concat(
                        Stream.ofNullable(host.image()),
                        services.stream().flatMap(service -> Stream.ofNullable(service.image())))
                .distinct()
                .toList();
    }
}
