package dev.effectcert.coordinator.estimate;

import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.evidence.event.Phase;
import dev.effectcert.experiment.scheduler.JobTier;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the time until a run's verdict. It gives {@link RunModel} the items that remain, the measured durations, the number
 * of cells that work at once, and the load's rate. Times are in seconds. Not thread-safe.
 */
public final class RemainingTimeEstimator {
    private static final double UPDATE_INTERVAL = 1;
    /** For this long after a new peak, the number of working cells is taken to be still growing. */
    private static final double GROWTH_INTERVAL = 5;

    private static final double SLOT_SMOOTHING_INTERVAL = 20;
    /** Experiments that restart hosts come together, and lower the number of working cells only while they last. */
    private static final double SLOT_DIP_SMOOTHING_INTERVAL = 120;

    private static final double RATE_SMOOTHING_INTERVAL = 10;

    /**
     * A run at one moment.
     *
     * @param phase that of the main work; once that has ended, {@code HEALING} until the cells have no item, and then {@code QUIET}
     * @param queuedItems by priority
     * @param quietRemaining null outside the quiet phase
     */
    public record RunState(
            Phase phase,
            long effectCount,
            List<WorkItem> queuedItems,
            List<TaskRecord> tasks,
            @Nullable Duration quietRemaining) {}

    private final RunModel model;
    private final ItemTimer timer;
    private final QuietTimer quiet;
    private double slotCount;
    /** For how long {@code slotCount} has been measured. */
    private double measuredSeconds;

    private int peakWorkingCount;
    private double peakTime;
    private double loadStartTime = Double.NaN;
    private long effectCountAtLoadStart;
    private long lastEffectCount;
    private double recentEffectRate;
    private double updateTime = Double.NaN;
    private Duration remainingTime = Duration.ZERO;

    public RemainingTimeEstimator(RunModel model) {
        this.model = model;
        timer = new ItemTimer(model.getDurations());
        quiet = new QuietTimer(model.getPlan());
        slotCount = model.estimateSlotCount();
    }

    /** Must be called several times a second, since it times the items. */
    public Duration estimateRemainingTime(RunState state, long nowNs) {
        double now = nowNs / 1e9;
        List<TaskRecord> cells =
                state.tasks().stream().filter(task -> !task.hasMainWork()).toList();
        timer.observeCells(cells, now);
        double interval = Double.isNaN(updateTime) ? UPDATE_INTERVAL : now - updateTime;
        if (interval >= UPDATE_INTERVAL) {
            updateTime = now;
            timer.updateDurationRatios(now);
            measureSlots(state, cells, interval, now);
            measureLoad(state, interval, now);
            quiet.observeTasks(state.tasks(), state.quietRemaining(), now);
            double work = quiet.hasBegun(now) ? 0 : estimateWork(state, cells, now);
            remainingTime = Duration.ofSeconds(Math.round(work + quiet.estimateRest(now) + model.estimateJudging()));
        }
        return remainingTime;
    }

    /** The number of working cells shows the run's share of the lab only while items wait, and nothing else holds them back. */
    private void measureSlots(RunState state, List<TaskRecord> cells, double interval, double now) {
        int workingCount =
                (int) cells.stream().filter(TaskRecord::hasRunningItem).count();
        if (workingCount > peakWorkingCount) {
            peakWorkingCount = workingCount;
            peakTime = now;
        }
        boolean isSaturated = (state.phase() == Phase.HEALING || state.phase() == Phase.SCENARIOS)
                && state.queuedItems().stream().anyMatch(item -> item.isOrdinary() && !item.needsMachines())
                && state.queuedItems().stream().noneMatch(WorkItem::needsMachines)
                && !(hasRunningTrace(cells)
                        && state.queuedItems().stream().allMatch(item -> item.computeTier() != JobTier.RESTARTING));
        if (workingCount > slotCount || (isSaturated && now - peakTime > GROWTH_INTERVAL)) {
            measuredSeconds += interval;
            // A fall to below a half is a wrong first guess, or the arrival of other runs.
            boolean isDip = workingCount < slotCount && 2 * workingCount >= slotCount;
            double smoothingInterval = isDip
                    ? Math.clamp(measuredSeconds, SLOT_SMOOTHING_INTERVAL, SLOT_DIP_SMOOTHING_INTERVAL)
                    : SLOT_SMOOTHING_INTERVAL;
            slotCount += Math.min(1, interval / smoothingInterval) * (workingCount - slotCount);
        }
    }

    private static boolean hasRunningTrace(List<TaskRecord> cells) {
        return cells.stream()
                .anyMatch(cell ->
                        cell.hasRunningItem() && ItemTimer.getLastItem(cell).isTrace());
    }

    private void measureLoad(RunState state, double interval, double now) {
        if (state.phase().compareTo(Phase.LOAD) < 0) {
            // The main work can begin again after the loss of an agent.
            loadStartTime = Double.NaN;
        } else if (Double.isNaN(loadStartTime)) {
            loadStartTime = now;
            effectCountAtLoadStart = state.effectCount();
            recentEffectRate = model.estimateEffectRate();
        } else {
            double rate = (state.effectCount() - lastEffectCount) / interval;
            recentEffectRate += Math.min(1, interval / RATE_SMOOTHING_INTERVAL) * (rate - recentEffectRate);
        }
        lastEffectCount = state.effectCount();
    }

    private double estimateWork(RunState state, List<TaskRecord> cells, double now) {
        Phase phase = state.phase();
        double start = phase.compareTo(Phase.RACES) < 0 ? model.estimateStart() : 0;
        double timeUntilLoad = start + (phase.compareTo(Phase.RACES) <= 0 ? model.estimateRaces() : 0);
        double delivery = estimateDelivery(state, now);
        boolean hasMainWork = state.tasks().stream().anyMatch(task -> task.hasMainWork() && task.hasRunningItem())
                || state.queuedItems().stream().anyMatch(WorkItem::needsMachines);
        double loadWaits = hasMainWork
                ? Math.max(0, model.estimateLoadWaits() - (Double.isNaN(loadStartTime) ? 0 : now - loadStartTime))
                : 0;
        // In a lab, or on a machine with room, some cells work beside the load.
        boolean worksBesideLoad = phase == Phase.LOAD
                && timer.getLastStartTime() > Math.max(loadStartTime + UPDATE_INTERVAL, now - GROWTH_INTERVAL);
        double pauseEndTime = phase == Phase.LOAD ? delivery : start;
        CellSimulation simulation = createSimulation(cells, worksBesideLoad ? 0 : pauseEndTime, now);
        while (simulation.countCells() < Math.max(1, Math.round(slotCount))) {
            simulation.addFreeCell(pauseEndTime);
        }
        List<WorkItem> cellItems = state.queuedItems().stream()
                .filter(item -> !item.needsMachines())
                .toList();
        return phase == Phase.LOAD
                ? model.estimateWork(simulation, cellItems, 0, 0, delivery + loadWaits)
                : model.estimateWork(simulation, cellItems, timeUntilLoad, delivery, loadWaits);
    }

    private CellSimulation createSimulation(List<TaskRecord> cells, double freeTime, double now) {
        CellSimulation simulation = new CellSimulation(model, timer::getDurationRatio);
        for (TaskRecord cell : cells) {
            if (cell.hasRunningItem()) {
                simulation.addWorkingCell(
                        ItemTimer.getLastItem(cell),
                        timer.estimateRestOfItem(cell, now),
                        freeTime,
                        timer.estimateRestaging(cell));
            }
        }
        return simulation;
    }

    /** A load that speeds up keeps its recent rate, and one that waits for a lease returns to its mean rate. */
    private double estimateDelivery(RunState state, double now) {
        if (state.phase().compareTo(Phase.LOAD) > 0) {
            return 0;
        }
        double rate = state.phase() == Phase.LOAD
                ? Math.max(
                        recentEffectRate,
                        (state.effectCount() - effectCountAtLoadStart) / (now - loadStartTime + UPDATE_INTERVAL))
                : model.estimateEffectRate();
        return Math.max(0, model.getPlan().getStepCount() - state.effectCount()) / Math.max(1, rate);
    }
}
