package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.agent.api.task.WorkItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The use of one agent during one pass of the scheduler. */
final class MachineLoad {
    final AgentTable.Machine machine;

    /** The cells that have reported their last item and can take another. */
    final List<TaskRecord> idleCells = new ArrayList<>();

    /** The runs whose load runs here or is about to, and those whose hosts here have a full-size load still to come. */
    final List<ScheduledRun> loadingRuns = new ArrayList<>();

    /** Whether it has the services of a full-size load that has not ended. A cell would idle through all of that load, and slow it. */
    boolean isSparedFromCells;

    /** Whether it has the services of a full-size load that is running, or is about to. They bound the rate of every member. */
    boolean hasServicesUnderLoad;

    int cellCount;
    int workingCellCount;
    int drainingCellCount;

    MachineLoad(AgentTable.Machine machine) {
        this.machine = machine;
    }

    boolean acceptsRun(ScheduledRun run) {
        return !machine.excludedRunIds().contains(run.runId());
    }

    /** Traces are few and mostly wait, and the experiments that would follow the load must wait for them. */
    int countFreeSlots(ScheduledRun run, WorkItem item) {
        AgentCapacity capacity = machine.capacity();
        int slotCount = loadingRuns.stream()
                .mapToInt(loading -> switch (loading.loadPolicy()) {
                    case AFTER_CELLS -> capacity.slotCount();
                    case PAUSES_OWN_CELLS ->
                        loading.runId().equals(run.runId()) && !item.isTrace()
                                ? capacity.slotCountBesideLoad()
                                : capacity.slotCount();
                    case EXCLUSIVE -> hasServicesUnderLoad ? 0 : capacity.slotCountBesideLoad();
                })
                .min()
                .orElse(capacity.slotCount());
        return machine.isResponding() && acceptsRun(run) ? Math.max(0, slotCount - workingCellCount) : 0;
    }

    boolean hasRoomBesideLoad() {
        return machine.capacity().slotCountBesideLoad() > 0;
    }

    boolean hasRoomForCell() {
        return cellCount < machine.capacity().maxTaskCount();
    }

    Optional<TaskRecord> findIdleCell(RunDemand demand, WorkItem item) {
        return idleCells.stream()
                .filter(cell -> cell.id().runId().equals(demand.run.runId())
                        && cell.getCellKind().equals(item.cellKind()))
                .filter(cell -> demand.fitsCell(item, cell.getLastItem(), hasRoomForCell()))
                .min(Comparator.comparingInt(
                        cell -> demand.getTier(cell.getLastItem()).computeDistance(demand.getTier(item))));
    }
}
