package dev.effectcert.coordinator.task;

import dev.effectcert.evidence.RunDescription;
import java.util.Comparator;
import java.util.List;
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

    public static int countHosts(List<Integer> groupSizes, int memberIndex, int memberCount, boolean hasServiceAgent) {
        return IntStream.range(0, groupSizes.size())
                .filter(group -> RunDescription.selectAgent(group, memberCount, hasServiceAgent) == memberIndex)
                .map(groupSizes::get)
                .sum();
    }
}
