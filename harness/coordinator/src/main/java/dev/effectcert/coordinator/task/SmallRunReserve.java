package dev.effectcert.coordinator.task;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The room for main work that large runs leave to small ones. A large load pauses every cell of its agents, so the reserve is one whole agent
 * in ten, on which the cells of all runs still work. A smaller lab cannot spare one, and reserves the hosts for one in eight of its runs.
 */
final class SmallRunReserve {
    private static final int AGENTS_PER_RESERVED_AGENT = 10;
    private static final int RUNS_PER_RESERVED_RUN = 8;
    /** As in the profile {@code quick}. */
    private static final int HOSTS_PER_SMALL_RUN = 8;

    private SmallRunReserve() {}

    /** Returns the reserves by the addresses of the agents that have one. */
    static Map<String, Capacity> computeReserves(Map<String, Capacity> totalsByAddress) {
        // The smallest come first, since a large run needs the others more.
        List<Map.Entry<String, Capacity>> agents = totalsByAddress.entrySet().stream()
                .filter(agent -> countSmallRuns(agent.getValue()) > 0)
                .sorted(Comparator.comparingInt((Map.Entry<String, Capacity> agent) ->
                                agent.getValue().hosts())
                        .thenComparing(Map.Entry.comparingByKey(Comparator.reverseOrder())))
                .toList();
        if (agents.size() >= AGENTS_PER_RESERVED_AGENT) {
            return agents.stream()
                    .limit(agents.size() / AGENTS_PER_RESERVED_AGENT)
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        }
        int labRunCount = agents.stream()
                .mapToInt(agent -> countSmallRuns(agent.getValue()))
                .sum();
        int remainingCount = Math.round((float) labRunCount / RUNS_PER_RESERVED_RUN);
        Map<String, Capacity> reserves = new HashMap<>();
        for (Map.Entry<String, Capacity> agent : agents) {
            int runCount = Math.min(remainingCount, Math.ceilDiv(countSmallRuns(agent.getValue()), 2));
            if (runCount > 0) {
                reserves.put(agent.getKey(), new Capacity(runCount * HOSTS_PER_SMALL_RUN, runCount));
                remainingCount -= runCount;
            }
        }
        return reserves;
    }

    private static int countSmallRuns(Capacity total) {
        return Math.min(total.runs(), total.hosts() / HOSTS_PER_SMALL_RUN);
    }
}
