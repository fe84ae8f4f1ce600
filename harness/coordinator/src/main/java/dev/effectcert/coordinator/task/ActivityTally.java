package dev.effectcert.coordinator.task;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Collects which runs work and which wait during one pass of the scheduler. */
final class ActivityTally {
    private static final String NO_ROOM = "no healthy agent has room for the run's next experiment";

    private final Map<String, Integer> workingTaskCountsByRun = new HashMap<>();
    private final Set<String> runIdsWithUnplacedItem = new HashSet<>();
    private final Set<String> runIdsWithLease = new HashSet<>();
    private int workingTaskCount;

    /** {@code isWithheld} is whether it is a main task whose load waits for its run's cells. */
    void addLeasedTask(TaskRecord task, boolean isWithheld) {
        String runId = task.id().runId();
        runIdsWithLease.add(runId);
        if (task.hasRunningItem() && !isWithheld) {
            workingTaskCountsByRun.merge(runId, 1, Integer::sum);
            workingTaskCount++;
        }
    }

    void addUnplacedItem(String runId) {
        runIdsWithUnplacedItem.add(runId);
    }

    RunActivity describeRun(String runId, MainScheduler mainScheduler) {
        int ownCount = workingTaskCountsByRun.getOrDefault(runId, 0);
        boolean needsMainTask = mainScheduler.needsMainTask(runId);
        boolean waitsForCells = runIdsWithUnplacedItem.contains(runId);
        double timeShare = runIdsWithLease.contains(runId) ? 1 : 0;
        return new RunActivity(
                needsMainTask,
                ownCount > 0 || waitsForCells,
                needsMainTask || waitsForCells ? (double) ownCount / Math.max(1, workingTaskCount) : timeShare,
                mainScheduler.findWaitReason(runId).orElse(ownCount == 0 && waitsForCells ? NO_ROOM : null));
    }
}
