package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.agent.api.task.WorkItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives queued items to agents. The team that uses the fewest slots goes next, with its oldest run. Main work gets whole
 * machines, which are reserved until their cells have ended their items. A cell takes items until its run has none left or its
 * slot is needed, so that they share one quiet window. Confined to one thread.
 */
final class TaskScheduler {
    // Keeps a task's record far below the registry's limit for a document.
    private static final int MAX_ITEMS_PER_TASK = 256;

    private record Reservation(WorkItem item, List<TaskMember> members) {}

    /** The queued items of one run that this pass has not placed. */
    private record Demand(ScheduledRun run, Queue<WorkItem> items) {}

    private final TaskTable table;
    /** By run id. They outlast a pass, since main work would starve if the choice of machines kept changing. */
    private final Map<String, Reservation> reservations = new TreeMap<>();

    private final Map<TaskMember, MachineLoad> loads = new LinkedHashMap<>();
    private final Map<String, Integer> slotCountsByTeam = new HashMap<>();
    private final Map<String, Integer> idleCellCountsByRun = new HashMap<>();
    private final Set<String> workingRunIds = new HashSet<>();

    /** The run whose main work is the next to get machines, once other main work frees enough. */
    private @Nullable String waitingRunId;

    TaskScheduler(TaskTable table) {
        this.table = table;
    }

    void scheduleItems(List<AgentTable.Machine> machines) {
        measureLoads(machines);
        renewReservations();
        retryWaitingRun();
        List<Demand> demands = new ArrayList<>();
        for (ScheduledRun run : table.listStoredRuns()) {
            demands.add(new Demand(
                    run, new ArrayDeque<>(table.getCoverage(run.runId()).queuedItems())));
        }
        Comparator<Demand> order = Comparator.comparingInt((Demand demand) ->
                        slotCountsByTeam.getOrDefault(demand.run().team(), 0))
                // Otherwise equal teams would take turns, and each item would start a new cell.
                .thenComparing(
                        demand -> idleCellCountsByRun.getOrDefault(demand.run().runId(), 0) == 0)
                .thenComparing(demand -> demand.run().submittedAt());
        while (!demands.isEmpty()) {
            Demand next = Collections.min(demands, order);
            WorkItem item = next.items().poll();
            if (item != null && item.needsMachines()) {
                reserveMachines(next.run(), item);
            } else if (item == null || !placeCellItem(next.run(), item)) {
                demands.remove(next);
            }
        }
        loads.values().forEach(this::drainIdleCells);
        startMainWork();
    }

    private void measureLoads(List<AgentTable.Machine> machines) {
        loads.clear();
        slotCountsByTeam.clear();
        idleCellCountsByRun.clear();
        workingRunIds.clear();
        machines.forEach(machine -> loads.put(machine.member(), new MachineLoad(machine)));
        for (TaskRecord task : table.listUnjudgedTasks()) {
            if (task.holdsLease()) {
                task.members().forEach(member -> addMember(task, loads.get(member)));
            }
        }
    }

    /** {@code load} is null for an agent that takes no work now. */
    private void addMember(TaskRecord task, @Nullable MachineLoad load) {
        ScheduledRun run = table.getRun(task.id());
        if (task.hasRunningItem() && task.hasMainWork()) {
            if (load != null) {
                reserveMachine(run, load);
            }
        } else if (task.hasRunningItem()) {
            addWorkingCell(run, load);
        } else if (task.state() == TaskRecord.State.WORKING) {
            if (load == null || task.attempts().size() >= MAX_ITEMS_PER_TASK) {
                table.putTask(task.withState(TaskRecord.State.DRAINING));
            } else {
                load.idleCells.add(task);
                idleCellCountsByRun.merge(run.runId(), 1, Integer::sum);
            }
        }
        if (load != null) {
            load.taskCount++;
        }
    }

    private void addWorkingCell(ScheduledRun run, @Nullable MachineLoad load) {
        workingRunIds.add(run.runId());
        slotCountsByTeam.merge(run.team(), 1, Integer::sum);
        if (load != null) {
            load.workingCellCount++;
        }
    }

    private void reserveMachine(ScheduledRun run, MachineLoad load) {
        load.isReserved = true;
        slotCountsByTeam.merge(run.team(), load.machine.capacity().slotCount(), Integer::sum);
    }

    private void renewReservations() {
        reservations
                .entrySet()
                .removeIf(entry -> table.findRun(entry.getKey()).isEmpty()
                        || !table.getCoverage(entry.getKey())
                                .queuedItems()
                                .contains(entry.getValue().item())
                        || !loads.keySet().containsAll(entry.getValue().members()));
        reservations.forEach((runId, reservation) -> listLoads(reservation)
                .forEach(load -> reserveMachine(table.findRun(runId).orElseThrow(), load)));
    }

    private void retryWaitingRun() {
        Optional<ScheduledRun> waitingRun = Optional.ofNullable(waitingRunId).flatMap(table::findRun);
        waitingRunId = null;
        waitingRun.ifPresent(run -> table.getCoverage(run.runId()).queuedItems().stream()
                .filter(WorkItem::needsMachines)
                .forEach(item -> reserveMachines(run, item)));
    }

    /** No main work overtakes one that waits for machines, unless that needs more than the lab has now. */
    private void reserveMachines(ScheduledRun run, WorkItem item) {
        if (waitingRunId != null || reservations.containsKey(run.runId()) || loads.size() < item.machineCount()) {
            return;
        }
        List<MachineLoad> selected = loads.values().stream()
                .filter(load -> !load.isReserved)
                .sorted(Comparator.comparingInt((MachineLoad load) -> load.workingCellCount)
                        .thenComparingInt(load -> load.taskCount))
                .limit(item.machineCount())
                .toList();
        if (selected.size() < item.machineCount()) {
            waitingRunId = run.runId();
        } else {
            selected.forEach(load -> reserveMachine(run, load));
            reservations.put(
                    run.runId(),
                    new Reservation(
                            item,
                            selected.stream().map(load -> load.machine.member()).toList()));
        }
    }

    private boolean placeCellItem(ScheduledRun run, WorkItem item) {
        Optional<MachineLoad> selected = loads.values().stream()
                .filter(load -> load.countFreeSlots() > 0)
                .filter(load ->
                        load.hasRoomForTask() || load.findIdleCell(run.runId()).isPresent())
                .max(Comparator.comparing((MachineLoad load) ->
                                load.findIdleCell(run.runId()).isPresent())
                        .thenComparingInt(load -> load.countFreeSlots() - load.idleCells.size()));
        if (selected.isEmpty()) {
            return false;
        }
        MachineLoad load = selected.get();
        Optional<TaskRecord> idleCell = load.findIdleCell(run.runId());
        if (idleCell.isPresent()) {
            load.idleCells.remove(idleCell.get());
            idleCellCountsByRun.merge(run.runId(), -1, Integer::sum);
            table.putTask(idleCell.get().withItem(item));
        } else {
            load.taskCount++;
            table.addTask(run.runId(), List.of(load.machine.member()), item);
        }
        addWorkingCell(run, load);
        return true;
    }

    /** An idle cell waits only while it has a slot, and a running item of its run can still yield others. */
    private void drainIdleCells(MachineLoad load) {
        int freeSlotCount = load.countFreeSlots();
        for (TaskRecord cell : load.idleCells) {
            if (!workingRunIds.contains(cell.id().runId()) || freeSlotCount-- <= 0) {
                table.putTask(cell.withState(TaskRecord.State.DRAINING));
            }
        }
    }

    private void startMainWork() {
        for (String runId : List.copyOf(reservations.keySet())) {
            Reservation reservation = Objects.requireNonNull(reservations.get(runId));
            if (listLoads(reservation).allMatch(load -> load.workingCellCount == 0 && load.hasRoomForTask())) {
                table.addTask(runId, reservation.members(), reservation.item());
                reservations.remove(runId);
            }
        }
    }

    private Stream<MachineLoad> listLoads(Reservation reservation) {
        return reservation.members().stream().map(member -> Objects.requireNonNull(loads.get(member)));
    }
}
