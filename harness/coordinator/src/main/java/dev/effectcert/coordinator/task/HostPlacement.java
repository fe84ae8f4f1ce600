package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.evidence.RunDescription;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Chooses the machines of main work. */
public final class HostPlacement {
    private HostPlacement() {}

    /** Returns the fewest machines, at least {@code minCount}, that have room for the groups. Those with the most room come first. */
    public static <T> Optional<List<T>> selectMachines(
            List<Integer> groupSizes, int minCount, List<T> candidates, ToIntFunction<T> freeHostCount) {
        List<T> sorted = candidates.stream()
                .sorted(Comparator.comparingInt(freeHostCount).reversed())
                .toList();
        return IntStream.rangeClosed(minCount, Math.min(sorted.size(), Math.max(minCount, groupSizes.size())))
                .filter(count -> IntStream.range(0, count)
                        .allMatch(index -> countHosts(groupSizes, index, count, /* hasServiceAgent= */ false)
                                <= freeHostCount.applyAsInt(sorted.get(index))))
                .mapToObj(count -> sorted.subList(0, count))
                .findFirst();
    }

    /** Is empty if the groups fit idle agents with {@code maxHostCounts}. */
    public static Optional<String> describeShortage(List<Integer> groupSizes, List<Integer> maxHostCounts) {
        if (maxHostCounts.isEmpty()) {
            return Optional.of("no agent is healthy");
        }
        return selectMachines(groupSizes, 1, maxHostCounts, Integer::intValue).isPresent()
                ? Optional.empty()
                : Optional.of(
                        "%s hosts in groups of up to %s do not fit the lab's healthy agents, whose maxHosts are %s"
                                .formatted(
                                        groupSizes.stream()
                                                .mapToInt(Integer::intValue)
                                                .sum(),
                                        Collections.max(groupSizes),
                                        maxHostCounts));
    }

    /** Returns the hosts of a main task by the addresses of its {@code members}, in their order. */
    public static Map<String, Integer> countHostsByAgent(
            List<Integer> groupSizes, List<TaskMember> members, boolean hasServiceAgent) {
        Map<String, Integer> hostCounts = new LinkedHashMap<>();
        for (int index = 0; index < members.size(); index++) {
            hostCounts.put(members.get(index).agent(), countHosts(groupSizes, index, members.size(), hasServiceAgent));
        }
        return hostCounts;
    }

    public static int countHosts(List<Integer> groupSizes, int memberIndex, int memberCount, boolean hasServiceAgent) {
        return IntStream.range(0, groupSizes.size())
                .filter(group -> RunDescription.selectAgent(group, memberCount, hasServiceAgent) == memberIndex)
                .map(groupSizes::get)
                .sum();
    }
}
