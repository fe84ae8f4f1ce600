package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.AgentTable;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.coordinator.task.RunActivity;
import dev.effectcert.coordinator.task.SchedulerSnapshot;
import java.util.HashMap;
import java.util.Map;

/** Checks what a lab's status would show. */
final class PlacementChecker {
    // A run is stored, and submitted in each epoch, before the scheduler considers it.
    private static final int MAX_UNEXPLAINED_SNAPSHOTS = 4;

    private final World world;
    private final Map<String, Integer> unexplainedCountsByRun = new HashMap<>();
    private SchedulerSnapshot snapshot;

    PlacementChecker(World world) {
        this.world = world;
    }

    @SuppressWarnings("ReferenceEquality") // Each pass creates a snapshot, which may equal the last.
    void checkPlacement(SchedulerSnapshot current) {
        if (current != snapshot) {
            snapshot = current;
            snapshot.machines().forEach(this::checkMachine);
            snapshot.activitiesByRun().forEach(this::checkRun);
        }
    }

    private void checkMachine(AgentTable.Machine machine) {
        Capacity usage = snapshot.sumUsage(machine.member().agent());
        world.checkProperty(
                Property.CAPACITY_RESPECTED,
                usage.hosts() <= machine.capacity().maxHostCount()
                        && usage.runs() <= machine.capacity().maxMainTaskCount(),
                machine.member(),
                "has " + usage);
    }

    private void checkRun(String runId, RunActivity activity) {
        int unexplainedCount = activity.needsMainTask() && activity.waitReason() == null
                ? unexplainedCountsByRun.getOrDefault(runId, 0) + 1
                : 0;
        unexplainedCountsByRun.put(runId, unexplainedCount);
        world.checkProperty(
                Property.WAIT_EXPLAINED,
                unexplainedCount <= MAX_UNEXPLAINED_SNAPSHOTS
                        && (!activity.needsMainTask() || activity.hasWork() || activity.timeShare() == 0),
                runId,
                "has " + activity);
    }
}
