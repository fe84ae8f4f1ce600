package dev.effectcert.coordinator.task;

import dev.effectcert.experiment.scheduler.JobTier;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The ordinary cells and queued items of one run by their {@link JobTier}, during one pass of the scheduler. A cell has the tier of its
 * last item, and takes no item of an earlier one while another cell can.
 */
final class CellTiers {
    // The later tiers have about a quarter of the work. More cells in them would idle while the first tier is still
    // queued.
    private static final int CELLS_PER_ADVANCED_CELL_BEFORE_TRACES_END = 4;
    // Once all work is known, a cell advances only for an item that lasts until about the end.
    private static final int CELLS_PER_ADVANCED_CELL = 2;

    private final Map<JobTier, Integer> cellCounts = new EnumMap<>(JobTier.class);
    private final Map<JobTier, Integer> workingCellCounts = new EnumMap<>(JobTier.class);
    private final Map<JobTier, Integer> itemCounts = new EnumMap<>(JobTier.class);

    void addCells(JobTier tier, int count) {
        cellCounts.merge(tier, count, Integer::sum);
    }

    void addWorkingCell(JobTier tier) {
        workingCellCounts.merge(tier, 1, Integer::sum);
    }

    void addItems(JobTier tier, int count) {
        itemCounts.merge(tier, count, Integer::sum);
    }

    /** Counts the cells on which an item of {@code tier} erases nothing. */
    int countCellsUpTo(JobTier tier) {
        return sumUpTo(cellCounts, tier);
    }

    int countWorkingCellsUpTo(JobTier tier) {
        return sumUpTo(workingCellCounts, tier);
    }

    private static int sumUpTo(Map<JobTier, Integer> counts, JobTier tier) {
        return counts.entrySet().stream()
                .filter(entry -> !entry.getKey().isAfter(tier))
                .mapToInt(Map.Entry::getValue)
                .sum();
    }

    /** Returns whether the tiers in between keep enough cells if one goes from {@code cellTier} on to {@code itemTier}. */
    boolean allowsAdvance(JobTier cellTier, JobTier itemTier, boolean hasPendingTrace) {
        int cellCount = countCellsUpTo(JobTier.RESTAGING);
        int maxAdvancedCount =
                cellCount / (hasPendingTrace ? CELLS_PER_ADVANCED_CELL_BEFORE_TRACES_END : CELLS_PER_ADVANCED_CELL);
        return Stream.of(JobTier.values())
                .filter(tier -> !cellTier.isAfter(tier) && itemTier.isAfter(tier))
                .filter(tier -> hasPendingTrace || itemCounts.getOrDefault(tier, 0) > 0)
                .allMatch(tier -> cellCount - countCellsUpTo(tier) < maxAdvancedCount);
    }
}
