package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.coordinator.task.ItemDurations.Estimate;
import dev.effectcert.experiment.scheduler.Job;
import dev.effectcert.experiment.scheduler.JobTier;
import dev.effectcert.plan.experiment.CellKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cell items of one run during one pass of the scheduler. */
final class RunDemand {
    // A special cell serves few items, and each further one costs a start.
    private static final int MIN_ITEMS_PER_SPECIAL_CELL = 2;
    private static final int MAX_ITEMS_PER_SPECIAL_CELL = 8;
    // The agents leave a fifth of their memory free, or more.
    private static final int DRAINING_CELLS_PER_RERUN_CELL = 8;
    private static final double MIN_WORK_PER_QUIET_TIME = 0.5;

    final ScheduledRun run;

    int idleCellCount;
    boolean hasRunningItem;

    /** Whether a trace is queued or running, and can still yield items of any kind. */
    boolean hasPendingTrace;

    private final ItemDurations durations;
    private final Map<String, Integer> openCellCountsByKind = new HashMap<>();
    private final Map<String, Integer> queuedCountsByKind = new HashMap<>();
    private final CellTiers tiers = new CellTiers();
    private final ItemOrder order = new ItemOrder();

    private int drainingCellCount;

    /** The draining cells that were started for a rerun, possibly without room. */
    private int drainingRerunCellCount;

    /** The work of the queued items for ordinary cells. */
    private double queuedSeconds;

    /** The least work for each working cell at which the run gets a further one. */
    private double minSecondsPerCell;

    RunDemand(ScheduledRun run, List<WorkItem> queuedItems, ItemDurations durations) {
        this.run = run;
        this.durations = durations;
        for (WorkItem item : queuedItems) {
            if (!item.needsMachines()) {
                order.addQueuedItem(durations.estimateItem(item));
                countQueuedItem(item, 1);
                hasPendingTrace |= item.isTrace();
            }
        }
    }

    /** {@code cellItem} is the last item of the cells, whose {@code count} may be negative. */
    void addOpenCells(WorkItem cellItem, int count) {
        openCellCountsByKind.merge(cellItem.cellKind(), count, Integer::sum);
        tiers.addCells(getTier(cellItem), cellItem.isOrdinary() ? count : 0);
    }

    void addDrainingCell(WorkItem firstItem) {
        drainingCellCount++;
        drainingRerunCellCount += isRerun(firstItem) ? 1 : 0;
    }

    /**
     * Must follow the addition of the open cells.
     *
     * @param runCount the runs that compete for the machines, including this one
     */
    void planOrder(int runCount) {
        // A cell idles through its quiet window, at the cost of the other runs.
        minSecondsPerCell = durations.getJobDurations().quiet() * MIN_WORK_PER_QUIET_TIME * (runCount - 1) / runCount;
        order.sortItems(queuedSeconds / Math.max(1, tiers.countCellsUpTo(JobTier.RESTAGING)));
    }

    Optional<WorkItem> pollItem() {
        return order.pollItem().map(Estimate::item);
    }

    /** Leaves out of this pass the items that fit the same cells as {@code item}. */
    void skipItemsLike(WorkItem item) {
        JobTier tier = getTier(item);
        String cellKind = item.cellKind();
        order.removeItems(
                other -> other.tier() == tier && other.item().cellKind().equals(cellKind));
    }

    void addRunningItem(WorkItem item) {
        hasRunningItem = true;
        order.addRunningItem(durations.estimateItem(item));
        if (item.isOrdinary()) {
            tiers.addWorkingCell(getTier(item));
        }
        hasPendingTrace |= item.isTrace();
    }

    void recordPlacement(WorkItem item) {
        countQueuedItem(item, -1);
        addRunningItem(item);
    }

    JobTier getTier(WorkItem item) {
        return durations.estimateItem(item).tier();
    }

    /**
     * Returns whether an idle cell whose last item is {@code cellItem} may take {@code item}. One of a later tier does so only if the
     * run has no other cell, and its machine has no room for one.
     */
    boolean fitsCell(WorkItem item, WorkItem cellItem, boolean hasRoom) {
        if (!item.isOrdinary()) {
            return true;
        }
        JobTier tier = getTier(item);
        return getTier(cellItem).isAfter(tier)
                ? !hasRoom && tiers.countCellsUpTo(tier) == 0
                : tiers.allowsAdvance(getTier(cellItem), tier, hasPendingTrace);
    }

    /** Returns whether a new cell is worth its cost for {@code item}. An idle cell does not count, since its machine may have no slot. */
    boolean needsNewCell(WorkItem item) {
        if (!item.isOrdinary() || item.isTrace()) {
            return true;
        }
        Estimate estimate = durations.estimateItem(item);
        return tiers.allowsAdvance(JobTier.RESTARTING, estimate.tier(), hasPendingTrace)
                && (estimate.pathSeconds() >= minSecondsPerCell
                        || queuedSeconds >= minSecondsPerCell * tiers.countWorkingCellsUpTo(estimate.tier()));
    }

    private void countQueuedItem(WorkItem item, int change) {
        queuedCountsByKind.merge(item.cellKind(), change, Integer::sum);
        if (item.isOrdinary()) {
            Estimate estimate = durations.estimateItem(item);
            tiers.addItems(estimate.tier(), change);
            queuedSeconds += change * estimate.workSeconds();
        }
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
     * which would otherwise wait for the quiet windows of the other cells, unless many such cells are in theirs.
     */
    boolean allowsNewCell(WorkItem item, boolean hasRoom) {
        int cellCount = openCellCountsByKind.getOrDefault(item.cellKind(), 0);
        if (item.isOrdinary() || item.cellKind().equals(Job.DEDICATED_CELL_KIND)) {
            return hasRoom
                    || (cellCount == 0
                            && isRerun(item)
                            && drainingRerunCellCount * DRAINING_CELLS_PER_RERUN_CELL <= drainingCellCount);
        }
        // The faults of members last long, and many end their cell.
        return cellCount == 0
                || (hasRoom && item.cellKind().equals(CellKind.MEMBER_FAULTS.name()))
                || (hasRoom
                        && cellCount * computeItemsPerSpecialCell()
                                < queuedCountsByKind.getOrDefault(item.cellKind(), 0));
    }

    private static boolean isRerun(WorkItem item) {
        return item.hasJob(job -> job.rerun() != null);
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
