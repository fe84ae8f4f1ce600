package dev.effectcert.coordinator.estimate;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.coordinator.task.ItemDurations;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** Gives items to cells in the scheduler's order, to find when the last cell begins its quiet window. Times are seconds from now. */
final class CellSimulation {
    private record Cell(double freeTime, double restagingSeconds) {}

    /** {@code roundCount} rounds of an item. A cell runs the first, and passes the others on. */
    private record Work(WorkItem item, int roundCount, double readyTime) {}

    private final RunModel model;
    private final ToDoubleFunction<WorkItem> durationRatios;
    private final Queue<Cell> cells = new PriorityQueue<>(Comparator.comparingDouble(Cell::freeTime));
    private final Queue<Work> futureWork = new PriorityQueue<>(Comparator.comparingDouble(Work::readyTime));
    private final Queue<Work> readyWork =
            new PriorityQueue<>(Comparator.comparing(work -> estimateItem(work.item()), ItemDurations.Estimate.ORDER));
    private final Set<String> followUpIds = new HashSet<>();
    private double endTime;
    private int roundCount;
    private double roundSeconds;

    /** {@code durationRatios} gives the ratio of an item's expected duration to its planned one. */
    CellSimulation(RunModel model, ToDoubleFunction<WorkItem> durationRatios) {
        this.model = model;
        this.durationRatios = durationRatios;
    }

    /** Adds a cell whose {@code item} has {@code restSeconds} of work left, and which can take another from {@code freeTime} on. */
    void addWorkingCell(WorkItem item, double restSeconds, double freeTime, double restagingSeconds) {
        int laterRoundCount = Math.min(ItemDurations.countRounds(item) - 1, (int) (restSeconds / estimateRound(item)));
        double itemEndTime = restSeconds - laterRoundCount * estimateRound(item);
        addFollowUps(item, laterRoundCount, itemEndTime);
        cells.add(new Cell(Math.max(itemEndTime, freeTime), restagingSeconds));
        endTime = Math.max(endTime, itemEndTime + restagingSeconds);
    }

    /** Adds a cell that has yet to start. */
    void addFreeCell(double freeTime) {
        cells.add(new Cell(freeTime, 0));
    }

    int countCells() {
        return cells.size();
    }

    /** Runs {@code queuedItems} and the experiments of every trace. No experiment begins before {@code experimentStartTime}. */
    double simulateItems(List<WorkItem> queuedItems, double experimentStartTime) {
        for (WorkItem item : queuedItems) {
            if (item.isTrace()) {
                runRound(new Work(item, 1, 0), 0);
            } else {
                addItem(item, 0);
            }
        }
        double time = experimentStartTime;
        while (!readyWork.isEmpty() || !futureWork.isEmpty()) {
            time = Math.max(time, cells.element().freeTime());
            if (readyWork.isEmpty()) {
                time = Math.max(time, futureWork.element().readyTime());
            }
            while (!futureWork.isEmpty() && futureWork.element().readyTime() <= time) {
                readyWork.add(futureWork.remove());
            }
            runRound(readyWork.remove(), time);
        }
        // The restagings are spread over all cells, so those end together.
        double meanEndTime = cells.stream()
                .mapToDouble(cell -> cell.freeTime() + cell.restagingSeconds())
                .average()
                .orElse(0);
        // Durations scatter and attempts are repeated, so the last of many cells ends about a round later than the
        // mean.
        return Math.max(endTime, meanEndTime)
                + (roundCount == 0 ? 0 : roundSeconds / roundCount) * Math.min(1, roundCount / (double) cells.size());
    }

    private void addItem(WorkItem item, double readyTime) {
        futureWork.add(new Work(item, ItemDurations.countRounds(item), readyTime));
    }

    private void addFollowUps(WorkItem item, int laterRoundCount, double itemEndTime) {
        for (int round = 0; round < laterRoundCount; round++) {
            futureWork.add(new Work(item, 1, itemEndTime));
        }
        if (item.isTrace()) {
            model.listTypicalFollowUps(item).stream()
                    .filter(followUp -> followUpIds.add(followUp.id()))
                    .forEach(followUp -> addItem(followUp, itemEndTime));
        }
    }

    private void runRound(Work work, double time) {
        Cell cell = cells.remove();
        double seconds = estimateRound(work.item());
        roundCount++;
        roundSeconds += seconds;
        double restagingSeconds = estimateItem(work.item()).isRestaged() ? seconds : 0;
        Cell next = new Cell(Math.max(cell.freeTime(), time) + seconds, cell.restagingSeconds() + restagingSeconds);
        cells.add(next);
        endTime = Math.max(endTime, next.freeTime() + restagingSeconds);
        addFollowUps(work.item(), work.roundCount() - 1, next.freeTime());
    }

    private double estimateRound(WorkItem item) {
        return durationRatios.applyAsDouble(item) * estimateItem(item).roundSeconds();
    }

    private ItemDurations.Estimate estimateItem(WorkItem item) {
        return model.getDurations().estimateItem(item);
    }
}
