package dev.effectcert.lab.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole lab. The counts cover all teams.
 *
 * @param caller the team of the request's token, or {@code admin}
 * @param storage only of the teams that the caller reaches
 * @param problem why the lab serves no runs
 */
public record LabStatus(
        String caller,
        String coordinator,
        long epoch,
        int queuedRuns,
        int runningRuns,
        List<NodeStatus> nodes,
        List<StorageUsage> storage,
        @Nullable String problem) {}
