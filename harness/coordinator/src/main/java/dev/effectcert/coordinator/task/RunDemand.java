package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.plan.experiment.CellKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The cell items of one run during one pass of the scheduler. */
final class RunDemand {
    // A special cell serves few items, and each further one costs a start.
    private static final int MIN_ITEMS_PER_SPECIAL_CELL = 2;
    private static final int MAX_ITEMS_PER_SPECIAL_CELL = 8;

    final ScheduledRun run;

    /** The queued items that this pass may still place. */
    final Deque<WorkItem> items = new ArrayDeque<>();

    final Map<String, Integer> openCellCountsByKind = new HashMap<>();
    int idleCellCount;
    int reservedCellCount;

    boolean hasRunningItem;

    /** Whether a trace is queued or running, and can still yield items of any kind. */
    boolean hasPendingTrace;

    private final Map<String, Integer> queuedCountsByKind = new HashMap<>();

    /** The queued items for ordinary cells that may restart their hosts. */
    private int restartingItemCount;

    RunDemand(ScheduledRun run, List<WorkItem> queuedItems) {
        this.run = run;
        for (WorkItem item : queuedItems) {
            if (!item.needsMachines()) {
                items.add(item);
                countQueuedItem(item, 1);
                hasPendingTrace |= item.isTrace();
            }
        }
    }

    void addRunningItem(WorkItem item) {
        hasRunningItem = true;
        hasPendingTrace |= item.isTrace();
    }

    void recordPlacement(WorkItem item) {
        countQueuedItem(item, -1);
        addRunningItem(item);
    }

    /** Returns whether {@code item} would start ahead of items that its cell must then refuse. */
    boolean needsReservation(WorkItem item) {
        return (hasPendingTrace || restartingItemCount > 0) && item.reservesCell();
    }

    /** A reserved cell takes any item once the run has no other cell, for which the machines may have no room. */
    boolean fitsReservedCell(WorkItem item) {
        return item.awaitsTraces() || reservedCellCount == openCellCountsByKind.getOrDefault(item.cellKind(), 0);
    }

    private void countQueuedItem(WorkItem item, int change) {
        queuedCountsByKind.merge(item.cellKind(), change, Integer::sum);
        restartingItemCount += item.isOrdinary() && !item.awaitsTraces() ? change : 0;
    }

    boolean hasWork() {
        return hasRunningItem || hasQueuedItem();
    }

    boolean hasQueuedItem() {
        return sumCounts(queuedCountsByKind) > 0;
    }

    boolean mayNeedCell(String cellKind) {
        return !run.skipsWork() && (hasPendingTrace || queuedCountsByKind.getOrDefault(cellKind, 0) > 0);
    }

    /**
     * The first cell of a special kind needs no room, since the ordinary ones may have taken it all. Nor does the first for a rerun,
     * which would otherwise wait for the quiet windows of the other cells.
     */
    boolean allowsNewCell(WorkItem item, boolean hasRoom) {
        int cellCount = openCellCountsByKind.getOrDefault(item.cellKind(), 0);
        if (item.isOrdinary()) {
            return hasRoom || (cellCount == 0 && item.hasJob(job -> job.rerun() != null));
        }
        // The faults of members last long, and many end their cell.
        return cellCount == 0
                || (hasRoom && item.cellKind().equals(CellKind.MEMBER_FAULTS.name()))
                || (hasRoom && item.cellKind().equals(Job.DEDICATED_CELL_KIND))
                || (hasRoom
                        && cellCount * computeItemsPerSpecialCell()
                                < queuedCountsByKind.getOrDefault(item.cellKind(), 0));
    }

    /** A special cell gets no more items than the mean cell still has, or it would end long after the others. */
    private int computeItemsPerSpecialCell() {
        return Math.clamp(
                sumCounts(queuedCountsByKind) / Math.max(1, sumCounts(openCellCountsByKind)),
                MIN_ITEMS_PER_SPECIAL_CELL,
                MAX_ITEMS_PER_SPECIAL_CELL);
    }

    private static int sumCounts(Map<String, Integer> countsByKind) {
        return countsByKind.values().stream().mapToInt(Integer::intValue).sum();
    }
}
