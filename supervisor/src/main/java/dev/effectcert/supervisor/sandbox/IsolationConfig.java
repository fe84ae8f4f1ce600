package dev.effectcert.supervisor.sandbox;

import dev.effectcert.transport.TrafficLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code isolation} section of a lab config. A null component has its default. Limits apply to one run on one agent.
 *
 * @param readOnlyPaths absolute paths that builds can read, in addition to the system's programs and libraries
 */
public record IsolationConfig(
        @Nullable Boolean enabled,
        @Nullable Integer memoryMib,
        @Nullable Integer logMib,
        @Nullable Integer dataMib,
        @Nullable Integer threads,
        @Nullable Integer openFiles,
        @Nullable Integer requestsPerSecond,
        @Nullable Integer connections,
        @Nullable List<String> readOnlyPaths) {
    public static final IsolationConfig DEFAULT =
            new IsolationConfig(true, null, null, null, null, null, null, null, null);
    public static final IsolationConfig DISABLED =
            new IsolationConfig(false, null, null, null, null, null, null, null, null);

    public boolean enablesSandbox() {
        return Objects.requireNonNullElse(enabled, true);
    }

    List<Path> listReadOnlyPaths() {
        return Stream.ofNullable(readOnlyPaths)
                .flatMap(List::stream)
                .map(Path::of)
                .toList();
    }

    /** Returns the limits of a run that has {@code hostCount} hosts on this agent. */
    ResourceLimits resolveLimits(int hostCount) {
        return new ResourceLimits(
                resolveLimit("memoryMib", memoryMib, 4096 + 512 * hostCount),
                resolveLimit("logMib", logMib, 256 + 16 * hostCount),
                resolveLimit("dataMib", dataMib, 8192 + 64 * hostCount),
                resolveLimit("threads", threads, 4096 + 256 * hostCount),
                resolveLimit("openFiles", openFiles, 8192 + 2048 * hostCount),
                new TrafficLimits(
                        resolveLimit("requestsPerSecond", requestsPerSecond, 5000 + 100 * hostCount),
                        resolveLimit("connections", connections, 2048 + 256 * hostCount)));
    }

    private static int resolveLimit(String key, @Nullable Integer value, int defaultValue) {
        int limit = Objects.requireNonNullElse(value, defaultValue);
        Isolation.CONFIG_CHECKS.require(limit > 0, "isolation." + key, "must be positive, but is " + limit);
        return limit;
    }
}
