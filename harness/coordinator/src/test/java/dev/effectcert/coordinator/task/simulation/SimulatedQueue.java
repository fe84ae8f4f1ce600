package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.MainDecision;
import dev.effectcert.coordinator.task.MainRequest;
import dev.effectcert.coordinator.task.RunQueue;
import dev.effectcert.coordinator.task.ScheduledRun;
import dev.effectcert.coordinator.task.TaskLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A lab's queue, in the order of arrival. An admitted run is submitted up to 3 s later, so runs overtake each other meanwhile. */
final class SimulatedQueue {
    private static final long INTERVAL_NS = World.SECOND_NS / 2;

    private record Entry(SimulatedEngine engine, String team) {
        MainRequest createRequest() {
            Workload workload = engine.workload();
            return new MainRequest(
                    engine.runId(),
                    workload.groupSizes(),
                    engine.machineCount(),
                    workload.loadPolicy() == ScheduledRun.LoadPolicy.EXCLUSIVE,
                    workload.isSmall(),
                    /* hasServices= */ true);
        }
    }

    private final Simulation simulation;
    private final World world;
    private final List<Entry> queuedRuns = new ArrayList<>();
    private final List<MainRequest> admittedRuns = new ArrayList<>();
    private final Map<String, Long> admissionNsByRun = new HashMap<>();

    SimulatedQueue(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        world.scheduleAction(INTERVAL_NS, this::runTick);
    }

    void addRun(SimulatedEngine engine, String team, long delayNs) {
        simulation.engines.put(engine.runId(), engine);
        world.scheduleAction(delayNs, () -> queuedRuns.add(new Entry(engine, team)));
    }

    int countQueuedRuns() {
        return queuedRuns.size();
    }

    long getAdmissionNs(String runId) {
        return admissionNsByRun.get(runId);
    }

    private void runTick() {
        simulation.findActiveLoop().ifPresent(this::admitRuns);
        world.scheduleAction(INTERVAL_NS, this::runTick);
    }

    private void admitRuns(TaskLoop loop) {
        admittedRuns.removeIf(request -> simulation.registry.runs.containsKey(request.runId())
                && simulation.registry.runs.get(request.runId()).outcome() != null);
        Map<String, MainDecision> decisions = loop.getSnapshot()
                .decideAdmissions(
                        admittedRuns,
                        queuedRuns.stream().map(Entry::createRequest).toList());
        for (Entry entry : List.copyOf(queuedRuns)) {
            if (decisions.get(entry.engine().runId()) instanceof MainDecision.Placed) {
                queuedRuns.remove(entry);
                admittedRuns.add(entry.createRequest());
                admissionNsByRun.put(entry.engine().runId(), world.nowNs);
                simulation.addRun(entry.engine(), entry.team(), world.drawDurationNs(0, 3));
            }
        }
        loop.setQueue(new RunQueue(List.copyOf(admittedRuns), queuedRuns.size()));
    }
}
