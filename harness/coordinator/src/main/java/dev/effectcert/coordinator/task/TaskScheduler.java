package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.evidence.event.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives queued items to agents. Main work starts as {@link MainScheduler} decides, and {@link CellShares} says whose cell
 * item goes next. A cell takes items until its run has none left or another run needs its room, so that they share one quiet window.
 * An instance makes one pass.
 */
final class TaskScheduler {
    // Bounds what the loss of one task repeats, and the size of its orders.
    private static final int MAX_ITEMS_PER_TASK = 256;

    private static final int CONTROLS_INDEX = Phase.SEQUENCE.indexOf(Phase.CONTROLS);

    private final TaskTable table;
    private final int pendingAgentCount;
    private final Function<TaskRecord, OptionalInt> finishedPhaseCounts;
    private final Map<TaskMember, MachineLoad> loads = new LinkedHashMap<>();
    private final Map<String, RunDemand> demands = new LinkedHashMap<>();
    private final MainScheduler mainScheduler;
    private final CellShares shares = new CellShares();
    private final ActivityTally activities = new ActivityTally();

    /** The runs whose main work has shown that the engine starts. */
    private final Set<String> startedRunIds = new HashSet<>();

    /** {@code finishedPhaseCounts} is empty for a task until each of its members has replied in this epoch. */
    TaskScheduler(
            TaskTable table,
            List<AgentTable.Machine> machines,
            int pendingAgentCount,
            Function<TaskRecord, OptionalInt> finishedPhaseCounts) {
        this.table = table;
        this.pendingAgentCount = pendingAgentCount;
        this.finishedPhaseCounts = finishedPhaseCounts;
        mainScheduler = new MainScheduler(table, machines, pendingAgentCount);
        machines.forEach(machine -> loads.put(machine.member(), new MachineLoad(machine)));
        table.listRuns()
                .forEach(run -> demands.put(
                        run.runId(),
                        new RunDemand(
                                run, table.getCoverage(run.runId()).queuedItems(), table.getDurations(run.runId()))));
        for (TaskRecord task : table.listUnjudgedTasks()) {
            if (task.holdsLease() && task.hasMainWork()) {
                addMainTask(task);
            } else if (task.holdsLease()) {
                addCell(task, loads.get(task.members().getFirst()));
            }
        }
    }

    void scheduleItems() {
        List<ScheduledRun> runs = table.listActiveRuns();
        mainScheduler.startTasks().forEach(this::addMainTask);
        placeCellItems(runs.stream()
                .filter(run -> startedRunIds.contains(run.runId())
                        || !table.getCoverage(run.runId()).awaitsMainWork())
                .map(run -> getDemand(run.runId()))
                .collect(Collectors.toCollection(ArrayList::new)));
        for (MachineLoad load : loads.values()) {
            load.idleCells.stream()
                    .filter(cell -> !getDemand(cell.id().runId()).mayNeedCell(cell.getCellKind()))
                    .forEach(this::drainCell);
        }
    }

    /** Returns whether the load of {@code mainTask} must still wait for cells, once the items have been scheduled. */
    boolean withholdsLoad(TaskRecord mainTask) {
        RunDemand demand = getDemand(mainTask.id().runId());
        return !demand.run.skipsWork()
                && switch (demand.run.loadPolicy()) {
                    case AFTER_CELLS -> hasRoomForLoad(mainTask) ? demand.hasQueuedItem() : demand.hasWork();
                    case PAUSES_OWN_CELLS, EXCLUSIVE -> false;
                };
    }

    /** Call it once, after the items have been scheduled. */
    SchedulerSnapshot createSnapshot() {
        table.listUnjudgedTasks().stream()
                .filter(TaskRecord::holdsLease)
                .forEach(task -> activities.addLeasedTask(task, awaitsLoad(task)));
        return mainScheduler.createSnapshot(demands.keySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Function.identity(), runId -> activities.describeRun(runId, mainScheduler))));
    }

    private boolean awaitsLoad(TaskRecord task) {
        return task.hasMainWork()
                && task.hasRunningItem()
                && finishedPhaseCounts.apply(task).orElse(0) == TaskDriver.LOAD_INDEX
                && withholdsLoad(task);
    }

    private boolean hasRoomForLoad(TaskRecord mainTask) {
        return mainTask.members().stream().map(loads::get).allMatch(load -> load != null && load.hasRoomBesideLoad());
    }

    private void addMainTask(TaskRecord task) {
        ScheduledRun run = table.getRun(task.id());
        OptionalInt phaseCount = finishedPhaseCounts.apply(task);
        if (phaseCount.orElse(0) > CONTROLS_INDEX) {
            startedRunIds.add(run.runId());
        }
        // A predecessor may have started the load.
        boolean isLoading = task.hasRunningItem() && phaseCount.orElse(TaskDriver.LOAD_INDEX) >= TaskDriver.LOAD_INDEX;
        boolean hasFullSizeWork = task.hasRunningItem() && run.loadPolicy() == ScheduledRun.LoadPolicy.EXCLUSIVE;
        for (int index = 0; index < task.members().size(); index++) {
            MachineLoad load = loads.get(task.members().get(index));
            if (load != null) {
                load.isSparedFromCells |= hasFullSizeWork && index == 0;
                load.hasServicesUnderLoad |= hasFullSizeWork && index == 0 && isLoading;
                // Cells that filled the machine before the load would then idle through all of it.
                if (isLoading || (hasFullSizeWork && index > 0)) {
                    load.loadingRuns.add(run);
                }
            }
        }
    }

    /** {@code load} is null for an agent that takes no work now. */
    private void addCell(TaskRecord cell, @Nullable MachineLoad load) {
        RunDemand demand = getDemand(cell.id().runId());
        boolean isOpen = cell.state() == TaskRecord.State.WORKING;
        if (cell.hasRunningItem()) {
            demand.addRunningItem(cell.attempts().getLast().item());
            addWorkingCell(demand, cell.members().getFirst());
        } else if (isOpen && load != null && cell.attempts().size() < MAX_ITEMS_PER_TASK) {
            load.idleCells.add(cell);
            demand.idleCellCount++;
        } else if (isOpen && (load != null || pendingAgentCount == 0)) {
            drainCell(cell);
            isOpen = false;
        }
        if (load != null && isOpen) {
            addOpenCell(demand, load, cell.getLastItem());
        } else if (load != null) {
            load.cellCount++;
            load.drainingCellCount++;
            demand.addDrainingCell(cell.attempts().getFirst().item());
        }
    }

    private void addOpenCell(RunDemand demand, MachineLoad load, WorkItem lastItem) {
        load.cellCount++;
        shares.addOpenCells(load, demand.run, 1);
        demand.addOpenCells(lastItem, 1);
    }

    private void addWorkingCell(RunDemand demand, TaskMember member) {
        shares.addWorkingCell(demand.run);
        MachineLoad load = loads.get(member);
        if (load != null) {
            load.workingCellCount++;
        }
    }

    private void placeCellItems(List<RunDemand> remaining) {
        int runCount = (int) remaining.stream().filter(RunDemand::hasWork).count();
        remaining.forEach(demand -> demand.planOrder(Math.max(1, runCount)));
        while (!remaining.isEmpty()) {
            RunDemand next = shares.selectNext(remaining);
            WorkItem item = next.pollItem().orElse(null);
            if (item == null) {
                remaining.remove(next);
            } else if (!placeCellItem(next, item)) {
                next.skipItemsLike(item);
                if (next.needsNewCell(item)) {
                    activities.addUnplacedItem(next.run.runId());
                    evictCells(next.run);
                }
            }
        }
    }

    private boolean placeCellItem(RunDemand demand, WorkItem item) {
        ScheduledRun run = demand.run;
        Predicate<MachineLoad> hasIdleCell =
                load -> load.findIdleCell(demand, item).isPresent();
        boolean sparesMachines = loads.values().stream()
                .anyMatch(load -> !load.isSparedFromCells && load.machine.isResponding() && load.acceptsRun(run));
        Optional<MachineLoad> selected = loads.values().stream()
                .filter(load -> load.countFreeSlots(run, item) > 0)
                .filter(hasIdleCell.or(load -> !sparesMachines || !load.isSparedFromCells))
                .filter(hasIdleCell.or(
                        load -> demand.needsNewCell(item) && demand.allowsNewCell(item, load.hasRoomForCell())))
                .max(Comparator.comparing(hasIdleCell::test)
                        .thenComparing(MachineLoad::hasRoomForCell)
                        .thenComparingInt(load -> load.countFreeSlots(run, item) - load.idleCells.size()));
        if (selected.isEmpty()) {
            return false;
        }
        MachineLoad load = selected.get();
        Optional<TaskRecord> idleCell = load.findIdleCell(demand, item);
        if (idleCell.isPresent()) {
            load.idleCells.remove(idleCell.get());
            demand.idleCellCount--;
            demand.addOpenCells(idleCell.get().getLastItem(), -1);
            demand.addOpenCells(item, 1);
            table.putTask(idleCell.get().withItem(item));
        } else {
            addOpenCell(demand, load, item);
            var _ = table.addTask(run.runId(), List.of(load.machine.member()), item);
        }
        demand.recordPlacement(item);
        addWorkingCell(demand, load.machine.member());
        return true;
    }

    /** Makes room for {@code run} on each full machine, up to an equal share. */
    private void evictCells(ScheduledRun run) {
        for (MachineLoad load : loads.values()) {
            for (TaskRecord cell : load.hasRoomForCell() ? List.<TaskRecord>of() : List.copyOf(load.idleCells)) {
                if (shares.exceedsShare(load, table.getRun(cell.id()), run)) {
                    drainIdleCell(load, cell);
                }
            }
        }
    }

    private void drainIdleCell(MachineLoad load, TaskRecord cell) {
        RunDemand demand = getDemand(cell.id().runId());
        load.idleCells.remove(cell);
        shares.addOpenCells(load, demand.run, -1);
        load.drainingCellCount++;
        demand.idleCellCount--;
        demand.addOpenCells(cell.getLastItem(), -1);
        drainCell(cell);
    }

    private void drainCell(TaskRecord cell) {
        table.putTask(cell.withState(TaskRecord.State.DRAINING));
    }

    private RunDemand getDemand(String runId) {
        return Objects.requireNonNull(demands.get(runId));
    }
}
