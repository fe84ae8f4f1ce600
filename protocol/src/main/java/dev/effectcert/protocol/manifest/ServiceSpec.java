package dev.effectcert.protocol.manifest;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A process or a cluster that all hosts share, such as a database. Services start in manifest order.
 *
 * @param readinessCommand exits 0 once the service is ready; when empty, an accepted TCP connection suffices
 * @param claimLink whether each host gets a second link to this service, which carries only dispatched claims
 * @param image the path in the build of an OCI image layout or archive to use as the root file system
 * @param builtIn replaces {@code command} and {@code readinessCommand}, which are then empty
 * @param arguments for {@code builtIn}: SQL files to execute once, or options of redis-server
 * @param maxConnections the {@code max_connections} of the built-in PostgreSQL
 * @param replicas the number of members, which start together
 * @param ports the fixed ports on which each member listens, by name
 */
public record ServiceSpec(
        String name,
        List<String> command,
        Map<String, String> environment,
        List<String> readinessCommand,
        boolean claimLink,
        Duration startTimeout,
        @Nullable String image,
        @Nullable BuiltInService builtIn,
        @Nullable List<String> arguments,
        @Nullable Integer maxConnections,
        @Nullable Integer replicas,
        @Nullable Map<String, Integer> ports) {
    public ServiceSpec(
            String name,
            List<String> command,
            Map<String, String> environment,
            List<String> readinessCommand,
            boolean claimLink,
            Duration startTimeout) {
        this(name, command, environment, readinessCommand, claimLink, startTimeout, null, null, null, null, null, null);
    }

    public List<String> listArguments() {
        return Objects.requireNonNullElse(arguments, List.of());
    }

    /** Returns whether clients dial each member at its own IP address, and not the service at 127.0.0.1. */
    public boolean hasMemberAddresses() {
        return replicas != null || ports != null;
    }

    public int countMembers() {
        return Objects.requireNonNullElse(replicas, 1);
    }

    /** Returns the name of a member in logs and records, such as {@code server-0}. */
    public String formatMemberName(int index) {
        return hasMemberAddresses() ? name + "-" + index : name;
    }
}
