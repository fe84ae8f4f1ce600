package dev.effectcert.coordinator.estimate;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.api.task.WorkReport;
import dev.effectcert.coordinator.task.ItemDurations;
import dev.effectcert.coordinator.task.TaskRecord;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Measures how long the cells take for their items, against the planned durations. Times are in seconds. Not thread-safe. */
final class ItemTimer {
    /** An overdue item is usually in a further attempt, so the longer it has taken, the longer it will. */
    private static final double OVERDUE_SHARE = 0.25;
    /** Until this many items of a kind have been measured, their planned durations weigh more. */
    private static final int PRIOR_ITEM_COUNT = 4;

    /** The plan errs differently for each, as when an engine has few workers for a batch. */
    private enum ItemKind {
        TRACE,
        EXPERIMENT,
        BATCH
    }

    private record Totals(double measuredSeconds, double plannedSeconds, int itemCount) {
        Totals plus(Totals other) {
            return new Totals(
                    measuredSeconds + other.measuredSeconds,
                    plannedSeconds + other.plannedSeconds,
                    itemCount + other.itemCount);
        }

        double computeRatio() {
            double weight = (double) itemCount / (itemCount + PRIOR_ITEM_COUNT);
            return plannedSeconds == 0 ? 1 : weight * measuredSeconds / plannedSeconds + 1 - weight;
        }
    }

    private static final class CellTimes {
        WorkItem lastItem;
        int attemptCount;
        boolean isRunning;
        double itemStartTime;

        CellTimes(WorkItem lastItem) {
            this.lastItem = lastItem;
        }
    }

    private final ItemDurations durations;
    private final Map<TaskId, CellTimes> timesByCell = new HashMap<>();
    private final Map<ItemKind, Totals> finishedTotals = new EnumMap<>(ItemKind.class);
    private final Map<ItemKind, Double> ratios = new EnumMap<>(ItemKind.class);
    private double lastStartTime = Double.NEGATIVE_INFINITY;

    ItemTimer(ItemDurations durations) {
        this.durations = durations;
    }

    /** Must be called far more often than a cell ends an item. */
    void observeCells(List<TaskRecord> cells, double now) {
        for (TaskRecord cell : cells) {
            CellTimes times = timesByCell.computeIfAbsent(cell.id(), _ -> new CellTimes(getLastItem(cell)));
            boolean hasNewItem = cell.attempts().size() > times.attemptCount;
            if (times.isRunning && (hasNewItem || !cell.hasRunningItem())) {
                addAttempt(cell.attempts().get(times.attemptCount - 1), now - times.itemStartTime);
            }
            if (hasNewItem) {
                times.attemptCount = cell.attempts().size();
                times.lastItem = getLastItem(cell);
                times.itemStartTime = now;
                lastStartTime = now;
            }
            times.isRunning = cell.hasRunningItem();
        }
    }

    /** Short items end first, so each running one counts too: as planned, or with its duration if that is longer. */
    void updateDurationRatios(double now) {
        Map<ItemKind, Totals> totals = new EnumMap<>(finishedTotals);
        for (CellTimes times : timesByCell.values()) {
            if (times.isRunning) {
                double planned = durations.estimateItem(times.lastItem).workSeconds();
                totals.merge(
                        classifyItem(times.lastItem),
                        new Totals(Math.max(planned, now - times.itemStartTime), planned, 1),
                        Totals::plus);
            }
        }
        totals.forEach((kind, total) -> ratios.put(kind, total.computeRatio()));
    }

    double getDurationRatio(WorkItem item) {
        return ratios.getOrDefault(classifyItem(item), 1.0);
    }

    double estimateRestOfItem(TaskRecord cell, double now) {
        CellTimes times = getTimes(cell);
        double elapsed = now - times.itemStartTime;
        return Math.max(
                getDurationRatio(times.lastItem)
                                * durations.estimateItem(times.lastItem).workSeconds()
                        - elapsed,
                OVERDUE_SHARE * elapsed);
    }

    /** The restagings of the cell's earlier items are queued items already. */
    double estimateRestaging(TaskRecord cell) {
        WorkItem item = getLastItem(cell);
        return durations.estimateItem(item).isRestaged()
                ? getDurationRatio(item) * durations.estimateItem(item).roundSeconds()
                : 0;
    }

    double getLastStartTime() {
        return lastStartTime;
    }

    static WorkItem getLastItem(TaskRecord cell) {
        return cell.attempts().getLast().item();
    }

    /** An attempt that must be repeated has done none of its planned work, and a batch none of what it passes on. */
    private void addAttempt(TaskRecord.Attempt attempt, double seconds) {
        WorkItem item = attempt.item();
        WorkReport report = attempt.report();
        double doneShare = report == null || report.needsRetry() ? 0 : 1;
        if (report != null && item.isBatch()) {
            long passedCount = report.followUps().stream()
                    .flatMap(followUp -> followUp.listJobs().stream())
                    .filter(item.listJobs()::contains)
                    .count();
            doneShare *= 1 - (double) passedCount / item.experimentCount();
        }
        finishedTotals.merge(
                classifyItem(item),
                new Totals(seconds, doneShare * durations.estimateItem(item).workSeconds(), 1),
                Totals::plus);
    }

    private static ItemKind classifyItem(WorkItem item) {
        return item.isTrace() ? ItemKind.TRACE : item.isBatch() ? ItemKind.BATCH : ItemKind.EXPERIMENT;
    }

    private CellTimes getTimes(TaskRecord cell) {
        return Objects.requireNonNull(timesByCell.get(cell.id()));
    }
}
