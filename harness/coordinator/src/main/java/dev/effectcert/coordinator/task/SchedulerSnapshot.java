package dev.effectcert.coordinator.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the scheduler knew after its last pass. A lab's admission, forecast and status derive everything from it, and keep no
 * allocation. Immutable.
 *
 * @param layouts those of the main tasks that hold a lease
 * @param activitiesByRun lacks the runs that have not been submitted yet, and those whose scheduling has ended
 */
public record SchedulerSnapshot(
        List<AgentTable.Machine> machines,
        int pendingAgentCount,
        List<MainLayout> layouts,
        Map<String, RunActivity> activitiesByRun) {

    /**
     * Returns what the scheduler would decide for each run of {@code orderedQueue} if it were admitted now, by run id and in that order.
     * {@code admittedRuns} are as in {@link RunQueue}.
     *
     * <p>Cells outlast their main task, and further runs would only slow them down. So the agents' {@code maxRuns} also limit the runs
     * that have work, the small and the large ones separately.
     */
    public Map<String, MainDecision> decideAdmissions(List<MainRequest> admittedRuns, List<MainRequest> orderedQueue) {
        List<MainRequest> waitingRuns =
                admittedRuns.stream().filter(this::needsMainTask).toList();
        MainPlacer placer =
                createPlacer(waitingRuns.size() + orderedQueue.size(), admittedRuns.size() + orderedQueue.size());
        Map<Boolean, Integer> runCountsBySize = new HashMap<>();
        for (MainRequest request : admittedRuns) {
            boolean isPlaced = needsMainTask(request) && placer.placeRequest(request) instanceof MainDecision.Placed;
            if (isPlaced
                    || findActivity(request.runId())
                            .filter(RunActivity::hasWork)
                            .isPresent()) {
                runCountsBySize.merge(request.isSmall(), 1, Integer::sum);
            }
        }
        int maxRunCount = Math.max(1, countMaxRuns());
        MainDecision atLimit = new MainDecision.Waiting(
                "the lab is working on as many runs as its agents' maxRuns allow, which is " + maxRunCount);
        Map<String, MainDecision> decisions = new LinkedHashMap<>();
        for (MainRequest request : orderedQueue) {
            MainDecision decision = runCountsBySize.getOrDefault(request.isSmall(), 0) < maxRunCount
                    ? placer.placeRequest(request)
                    : atLimit;
            if (decision instanceof MainDecision.Placed) {
                runCountsBySize.merge(request.isSmall(), 1, Integer::sum);
            }
            decisions.put(request.runId(), decision);
        }
        return decisions;
    }

    /** Is empty if {@code request} fits the responding agents once they are idle. */
    public Optional<String> describeShortage(MainRequest request) {
        return createPlacer(1, 1).describeShortage(request);
    }

    public Optional<RunActivity> findActivity(String runId) {
        return Optional.ofNullable(activitiesByRun.get(runId));
    }

    public int countMaxRuns() {
        return machines.stream()
                .mapToInt(machine -> machine.getMainCapacity().runs())
                .sum();
    }

    /**
     * Returns the main tasks that hold a lease on the agent with the address {@code agent}, and their hosts. Hosts in their quiet window
     * do not count if working ones have taken their room.
     */
    public Capacity sumUsage(String agent) {
        Capacity working = sumUsage(agent, MainLayout::isWorking);
        Capacity all = sumUsage(agent, _ -> true);
        int maxHostCount = machines.stream()
                .filter(machine -> machine.member().agent().equals(agent))
                .mapToInt(machine -> machine.capacity().maxHostCount())
                .findFirst()
                .orElse(all.hosts());
        return new Capacity(Math.max(working.hosts(), Math.min(all.hosts(), maxHostCount)), all.runs());
    }

    /** Returns the snapshot as it would be once the main task of {@code layout} has started. */
    public SchedulerSnapshot withLayout(MainLayout layout) {
        List<MainLayout> extended = new ArrayList<>(layouts);
        extended.add(layout);
        Map<String, RunActivity> activities = new HashMap<>(activitiesByRun);
        activities.put(layout.request().runId(), new RunActivity(false, true, 1, null));
        return new SchedulerSnapshot(machines, pendingAgentCount, extended, activities);
    }

    /** Returns the snapshot as it would be once the run has no main task. */
    public SchedulerSnapshot withoutLayout(String runId) {
        return new SchedulerSnapshot(
                machines,
                pendingAgentCount,
                layouts.stream()
                        .filter(layout -> !layout.request().runId().equals(runId))
                        .toList(),
                activitiesByRun);
    }

    private Capacity sumUsage(String agent, Predicate<MainLayout> isCounted) {
        return layouts.stream()
                .filter(isCounted)
                .flatMap(layout -> Stream.ofNullable(layout.countHostsByAgent().get(agent)))
                .map(hostCount -> new Capacity(hostCount, 1))
                .reduce(Capacity.ZERO, Capacity::plus);
    }

    private boolean needsMainTask(MainRequest request) {
        return findActivity(request.runId()).map(RunActivity::needsMainTask).orElse(true);
    }

    private MainPlacer createPlacer(int requestCount, int runCount) {
        return new MainPlacer(machines, pendingAgentCount, layouts, requestCount, runCount);
    }
}
