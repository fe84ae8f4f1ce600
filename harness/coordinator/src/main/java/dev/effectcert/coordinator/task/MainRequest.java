package dev.effectcert.coordinator.task;

import java.util.List;

/**
 * What the main task of a run needs.
 *
 * @param groupSizes the host count of each group; a group cannot be split between agents
 * @param minAgentCount applies only as far as the lab has that many agents
 * @param isFullSize whether its load has the policy {@link ScheduledRun.LoadPolicy#EXCLUSIVE}
 * @param isSmall whether it may use the {@link SmallRunReserve}
 */
public record MainRequest(
        String runId,
        List<Integer> groupSizes,
        int minAgentCount,
        boolean isFullSize,
        boolean isSmall,
        boolean hasServices) {
    int countHosts() {
        return groupSizes.stream().mapToInt(Integer::intValue).sum();
    }
}
