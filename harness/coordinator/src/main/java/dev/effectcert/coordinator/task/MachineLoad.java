package dev.effectcert.coordinator.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The use of one agent during one pass of the scheduler. */
final class MachineLoad {
    final AgentTable.Machine machine;
    /** The cells that have reported their last item and can take another. */
    final List<TaskRecord> idleCells = new ArrayList<>();

    int taskCount;
    int workingCellCount;
    /** Whether main work runs here, or waits for the cells here to end their items. */
    boolean isReserved;

    MachineLoad(AgentTable.Machine machine) {
        this.machine = machine;
    }

    int countFreeSlots() {
        return isReserved ? 0 : Math.max(0, machine.capacity().slotCount() - workingCellCount);
    }

    boolean hasRoomForTask() {
        return taskCount < machine.capacity().maxTaskCount();
    }

    Optional<TaskRecord> findIdleCell(String runId) {
        return idleCells.stream()
                .filter(cell -> cell.id().runId().equals(runId))
                .findFirst();
    }
}
