package dev.effectcert.coordinator.task;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Collects which runs work and which wait during one pass of the scheduler. */
final class ActivityTally {
    private final Map<String, Integer> workingTaskCountsByRun = new HashMap<>();
    private final Map<String, String> waitReasonsByRun = new HashMap<>();
    private final Set<String> runIdsWithLease = new HashSet<>();
    private int workingTaskCount;

    /** {@code isWithheld} is whether it is a main task whose load waits for cells. */
    void addLeasedTask(TaskRecord task, boolean isWithheld) {
        String runId = task.id().runId();
        runIdsWithLease.add(runId);
        if (isWithheld) {
            waitReasonsByRun.put(runId, "the run's load waits for experiments on its agents to end");
        } else if (task.hasRunningItem()) {
            workingTaskCountsByRun.merge(runId, 1, Integer::sum);
            workingTaskCount++;
        }
    }

    void addUnplacedItem(String runId) {
        waitReasonsByRun.put(runId, "no healthy agent has room for the run's next experiment");
    }

    RunActivity describeRun(String runId, MainScheduler mainScheduler) {
        int ownCount = workingTaskCountsByRun.getOrDefault(runId, 0);
        boolean needsMainTask = mainScheduler.needsMainTask(runId);
        boolean waitsForCells = waitReasonsByRun.containsKey(runId);
        double timeShare = runIdsWithLease.contains(runId) ? 1 : 0;
        return new RunActivity(
                needsMainTask,
                ownCount > 0 || waitsForCells,
                needsMainTask || waitsForCells ? (double) ownCount / Math.max(1, workingTaskCount) : timeShare,
                mainScheduler.findWaitReason(runId).orElse(ownCount == 0 ? waitReasonsByRun.get(runId) : null));
    }
}
