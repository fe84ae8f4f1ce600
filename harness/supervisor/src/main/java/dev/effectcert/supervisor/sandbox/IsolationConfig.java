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

    public static IsolationConfig ofReadOnlyPaths(List<String> paths) {
        return new IsolationConfig(true, null, null, null, null, null, null, null, paths);
    }

    boolean enablesSandbox() {
        return Objects.requireNonNullElse(enabled, true);
    }

    List<Path> listReadOnlyPaths() {
        return Stream.ofNullable(readOnlyPaths)
                .flatMap(List::stream)
                .map(Path::of)
                .toList();
    }

    /** Returns the limits of a run that has {@code hostCount} hosts on this agent, whose hard RLIMIT_NPROC is {@code machineThreads}. */
    ResourceLimits resolveLimits(int hostCount, long machineThreads) {
        // The kernel's limit stays above the monitored one, so that the verdict can name the cause.
        int threadLimit = resolveLimit("threads", threads, (int) Math.min(4096 + 256 * hostCount, machineThreads / 2));
        Isolation.CONFIG_CHECKS.require(
                threadLimit < machineThreads,
                "isolation.threads",
                "must be below the agent's hard limit on processes (ulimit -Hu), which is " + machineThreads);
        return new ResourceLimits(
                resolveLimit("memoryMib", memoryMib, 4096 + 512 * hostCount),
                resolveLimit("logMib", logMib, 256 + 16 * hostCount),
                resolveLimit("dataMib", dataMib, 8192 + 64 * hostCount),
                threadLimit,
                Math.min(2L * threadLimit, machineThreads),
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
