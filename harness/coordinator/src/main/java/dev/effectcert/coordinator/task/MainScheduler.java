package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Starts the main tasks that {@link MainPlacer} allows, during one pass of the scheduler. */
final class MainScheduler {
    private final TaskTable table;
    private final List<AgentTable.Machine> machines;
    private final int pendingAgentCount;
    private final Map<String, MainRequest> admittedRuns = new LinkedHashMap<>();
    private final List<MainLayout> layouts = new ArrayList<>();
    private final Map<String, String> waitReasonsByRun = new HashMap<>();

    /** Their main work is queued again only once the lost task is judged. */
    private final Set<String> runIdsWithLostTask = new HashSet<>();

    MainScheduler(TaskTable table, List<AgentTable.Machine> machines, int pendingAgentCount) {
        this.table = table;
        this.pendingAgentCount = pendingAgentCount;
        table.getQueue().admittedRuns().forEach(request -> admittedRuns.put(request.runId(), request));
        for (TaskRecord task : table.listUnjudgedTasks()) {
            if (task.holdsLease() && task.hasMainWork()) {
                layouts.add(new MainLayout(
                        createRequest(
                                table.getRun(task.id()),
                                task.attempts().getFirst().item()),
                        task.members(),
                        task.hasServiceAgent(),
                        task.hasRunningItem()));
            } else if (task.hasMainWork()
                    && task.failure() != null
                    && !table.getRun(task.id()).skipsWork()) {
                runIdsWithLostTask.add(task.id().runId());
            }
        }
        this.machines = hasCellBacklog(machines)
                ? machines.stream().map(AgentTable.Machine::withoutSpareHosts).toList()
                : machines;
    }

    /** Returns the new tasks. An admitted run that is not active yet, or whose lost task is not judged yet, gets none, but later runs leave its room free. */
    List<TaskRecord> startTasks() {
        Map<String, ScheduledRun> activeRuns = new LinkedHashMap<>();
        table.listActiveRuns().forEach(run -> activeRuns.put(run.runId(), run));
        Map<String, MainRequest> requests = new LinkedHashMap<>(admittedRuns);
        activeRuns
                .values()
                .forEach(run -> findMainItem(run.runId())
                        .ifPresent(item -> requests.put(run.runId(), createRequest(run, item))));
        requests.keySet().removeIf(runId -> table.findRun(runId).isPresent() && !needsMainTask(runId));
        if (requests.isEmpty()) {
            return List.of();
        }
        int queuedCount = table.getQueue().queuedCount();
        MainPlacer placer = new MainPlacer(
                machines,
                pendingAgentCount,
                layouts,
                requests.size() + queuedCount,
                Math.max(activeRuns.size(), admittedRuns.size()) + queuedCount);
        List<TaskRecord> tasks = new ArrayList<>();
        requests.forEach((runId, request) -> {
            switch (placer.placeRequest(request)) {
                case MainDecision.Placed(MainLayout layout) -> {
                    Optional<WorkItem> item = activeRuns.containsKey(runId) ? findMainItem(runId) : Optional.empty();
                    if (item.isPresent()) {
                        layouts.add(layout);
                        tasks.add(table.addTask(runId, layout.members(), layout.hasServiceAgent(), item.get()));
                    }
                }
                case MainDecision.Waiting(String reason) -> waitReasonsByRun.put(runId, reason);
            }
        });
        return tasks;
    }

    boolean needsMainTask(String runId) {
        return runIdsWithLostTask.contains(runId) || findMainItem(runId).isPresent();
    }

    Optional<String> findWaitReason(String runId) {
        return Optional.ofNullable(waitReasonsByRun.get(runId))
                .or(() -> Optional.of("the run's main task was lost, and is repeated once its records are judged")
                        .filter(_ -> runIdsWithLostTask.contains(runId)));
    }

    SchedulerSnapshot createSnapshot(Map<String, RunActivity> activitiesByRun) {
        return new SchedulerSnapshot(machines, pendingAgentCount, List.copyOf(layouts), activitiesByRun);
    }

    /**
     * Returns whether the runs that have only cell items left could fill the lab with their main tasks. Quiet windows then keep their agents
     * for cells, or a long queue would run every load before any run had its verdict.
     */
    private boolean hasCellBacklog(List<AgentTable.Machine> allMachines) {
        Set<String> workingRunIds = layouts.stream()
                .filter(MainLayout::isWorking)
                .map(layout -> layout.request().runId())
                .collect(Collectors.toSet());
        long hostCount = admittedRuns.values().stream()
                .filter(run -> table.findRun(run.runId()).isPresent()
                        && !workingRunIds.contains(run.runId())
                        && !table.getCoverage(run.runId()).queuedItems().isEmpty()
                        && !needsMainTask(run.runId()))
                .mapToLong(MainRequest::countHosts)
                .sum();
        return hostCount
                >= allMachines.stream()
                        .mapToLong(machine -> machine.capacity().maxHostCount())
                        .sum();
    }

    private Optional<WorkItem> findMainItem(String runId) {
        return table.getCoverage(runId).queuedItems().stream()
                .filter(WorkItem::needsMachines)
                .findFirst();
    }

    /** Only a lab has estimates. Elsewhere, every run without a full-size load is small. */
    private MainRequest createRequest(ScheduledRun run, WorkItem item) {
        boolean isFullSize = run.loadPolicy() == ScheduledRun.LoadPolicy.EXCLUSIVE;
        MainRequest admitted = admittedRuns.get(run.runId());
        return new MainRequest(
                run.runId(),
                run.groupSizes(),
                item.machineCount(),
                isFullSize,
                admitted == null ? !isFullSize : admitted.isSmall(),
                run.hasServices());
    }
}
