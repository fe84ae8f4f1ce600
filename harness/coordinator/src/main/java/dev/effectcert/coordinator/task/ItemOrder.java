package dev.effectcert.coordinator.task;

import dev.effectcert.coordinator.task.ItemDurations.Estimate;
import dev.effectcert.experiment.scheduler.JobTier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Says which queued item of one run starts next, during one pass of the scheduler. Most rounds start a process, so short items are
 * bound by the processors, and long ones by the number of cells. A constant mix of both keeps either from idling.
 */
final class ItemOrder {
    private final List<Estimate> queuedItems = new ArrayList<>();

    /** The traces, the leading items, and those that would otherwise end the run alone. */
    private final Deque<Estimate> dueItems = new ArrayDeque<>();

    /** The other items of the first tier, longest first. */
    private final Deque<Estimate> mixedItems = new ArrayDeque<>();

    private final Deque<Estimate> laterItems = new ArrayDeque<>();

    /** The rounds that one cell would begin each second, if it ran all {@link #mixedItems}. */
    private double targetRoundRate;

    private double runningRoundRate;
    private int runningCount;

    void addQueuedItem(Estimate item) {
        queuedItems.add(item);
    }

    void addRunningItem(Estimate item) {
        if (canMix(item)) {
            runningRoundRate += 1 / item.roundSeconds();
            runningCount++;
        }
    }

    /** Must precede {@link #pollItem}. An item is due if it lasts {@code secondsPerCell}, the work that remains for each cell. */
    void sortItems(double secondsPerCell) {
        queuedItems.sort(Estimate.ORDER);
        List<Estimate> later = new ArrayList<>();
        for (Estimate item : queuedItems) {
            if (item.isTrace() || item.isLeading() || item.pathSeconds() >= secondsPerCell) {
                dueItems.add(item);
            } else if (canMix(item)) {
                mixedItems.add(item);
            } else {
                later.add(item);
            }
        }
        later.sort(Comparator.comparing(Estimate::tier));
        laterItems.addAll(later);
        targetRoundRate = mixedItems.stream()
                        .mapToInt(item -> ItemDurations.countRounds(item.item()))
                        .sum()
                / Math.max(
                        1,
                        mixedItems.stream().mapToDouble(Estimate::workSeconds).sum());
    }

    Optional<Estimate> pollItem() {
        if (!dueItems.isEmpty()) {
            return Optional.of(dueItems.remove());
        }
        if (mixedItems.isEmpty()) {
            return Optional.ofNullable(laterItems.poll());
        }
        boolean needsShortItem = runningRoundRate < targetRoundRate * runningCount;
        return Optional.of(needsShortItem ? mixedItems.removeLast() : mixedItems.removeFirst());
    }

    void removeItems(Predicate<Estimate> condition) {
        List.of(dueItems, mixedItems, laterItems).forEach(items -> items.removeIf(condition));
    }

    private static boolean canMix(Estimate item) {
        return !item.isTrace() && !item.isLeading() && item.tier() == JobTier.RESTARTING;
    }
}
