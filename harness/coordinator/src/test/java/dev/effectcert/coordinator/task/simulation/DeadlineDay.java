package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.TaskRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Uneven runs of different teams that arrive within a minute, and a fifth as many small runs, one in each of the following minutes. They are admitted by a
 * {@link SimulatedQueue}. At the peak an agent and the coordinator crash, and the registry pauses, as when its leader is lost.
 */
final class DeadlineDay {
    private static final long SECOND_NS = World.SECOND_NS;
    private static final int RUNS_PER_LATE_RUN = 5;
    private static final int MAX_SECONDS = 4 * 3600;

    /**
     * Times are in seconds. A wait for cells is a time in which a run has queued items and no working cell.
     *
     * @param maxPlacementDelay the longest time from the admission of a run to its first task
     * @param utilization the mean load of the agents' processors while a run or an item waits
     * @param fairness the mean of Jain's index over the working cells of the runs whose items wait; 1 if all have equally many
     */
    record Result(
            double utilization,
            double fairness,
            double maxStartDelay,
            double maxPlacementDelay,
            double maxCellWait,
            double maxSmallStartDelay,
            double maxSmallDuration,
            double meanDuration,
            double duration,
            double certificationsPerCoreHour) {}

    private static final class Run {
        final SimulatedEngine engine;
        final int itemCount;
        final double arrivalTime;
        double startTime = Double.NaN;
        double endTime = Double.NaN;
        int cellWait;
        int maxCellWait;

        Run(SimulatedEngine engine, double arrivalTime) {
            this.engine = engine;
            this.arrivalTime = arrivalTime;
            itemCount = engine.listAllItems().size();
        }
    }

    final Simulation simulation;
    private final World world;
    private final List<Run> runs = new ArrayList<>();
    private final SimulatedQueue queue;
    private final List<Double> loads = new ArrayList<>();
    private final List<Double> fairnessIndexes = new ArrayList<>();

    DeadlineDay(long seed, int agentCount, int runCount) {
        simulation = new Simulation(seed, agentCount, null, /* modelsProcessors= */ true);
        world = simulation.world;
        queue = new SimulatedQueue(simulation);
        for (int index = 0; index < runCount; index++) {
            double slowdown = world.random.nextDouble(1, 4);
            Workload workload = switch (index % 10) {
                case 3 -> Workload.createQuick();
                case 1, 6 -> Workload.createThorough(slowdown);
                case 9 -> Workload.createCertification(400, slowdown);
                default -> Workload.createCertification(200, slowdown);
            };
            addRun(workload, world.random.nextDouble(5, 60));
        }
        for (int minute = 1; minute <= runCount / RUNS_PER_LATE_RUN; minute++) {
            addRun(Workload.createQuick(), 60 * minute + 5);
        }
        simulation.addFault(Fault.CRASH_AGENT, 130 * SECOND_NS, 60 * SECOND_NS);
        simulation.addFault(Fault.PAUSE_REGISTRY, 140 * SECOND_NS, 2 * SECOND_NS);
        simulation.addFault(Fault.CRASH_COORDINATOR, 150 * SECOND_NS, 60 * SECOND_NS);
    }

    Result runToEnd() {
        while (getTime() < MAX_SECONDS && runs.stream().anyMatch(run -> Double.isNaN(run.endTime))) {
            world.runUntil(world.nowNs + SECOND_NS);
            takeSample();
        }
        List<Run> smallRuns =
                runs.stream().filter(run -> run.engine.workload().isSmall()).toList();
        double duration = findMax(runs, run -> run.endTime);
        long certificationCount = runs.stream()
                .filter(run -> run.engine.workload().groupSizes().size() > 1)
                .count();
        return new Result(
                computeMean(loads),
                computeMean(fairnessIndexes),
                findMax(runs, run -> run.startTime - run.arrivalTime),
                findMax(runs, run -> run.startTime - (double) queue.getAdmissionNs(run.engine.runId()) / SECOND_NS),
                findMax(runs, run -> run.maxCellWait),
                findMax(smallRuns, run -> run.startTime - run.arrivalTime),
                findMax(smallRuns, run -> run.endTime - run.arrivalTime),
                computeMean(
                        runs.stream().map(run -> run.endTime - run.arrivalTime).toList()),
                duration,
                certificationCount / (duration / 3600 * simulation.agents.size() * SimulatedMachine.CORE_COUNT));
    }

    private void addRun(Workload workload, double arrivalTime) {
        SimulatedEngine.Kind kind =
                world.random.nextInt(5) == 0 ? SimulatedEngine.Kind.DUPLICATES_LATE : SimulatedEngine.Kind.CORRECT;
        int batchesPerTrace = workload.isSmall() ? 8 : workload.groupSizes().size() == 1 ? 150 : 450;
        Run run = new Run(
                new SimulatedEngine("run-" + runs.size(), kind, 1, batchesPerTrace, "trace-1/0", workload),
                arrivalTime);
        runs.add(run);
        queue.addRun(run.engine, "team-of-" + run.engine.runId(), (long) (arrivalTime * SECOND_NS));
    }

    private void takeSample() {
        List<Integer> cellCounts = new ArrayList<>();
        for (Run run : runs) {
            Collection<TaskRecord> tasks = listTasks(run);
            if (tasks.isEmpty() || !Double.isNaN(run.endTime)) {
                continue;
            }
            run.startTime = Double.isNaN(run.startTime) ? getTime() : run.startTime;
            if (simulation.registry.runs.get(run.engine.runId()).outcome() != null) {
                run.endTime = getTime();
            }
            int cellCount = (int) tasks.stream()
                    .filter(task -> !task.hasMainWork() && task.hasRunningItem())
                    .count();
            int attemptCount =
                    tasks.stream().mapToInt(task -> task.attempts().size()).sum();
            boolean hasQueuedItem = attemptCount < run.itemCount;
            run.cellWait = hasQueuedItem && cellCount == 0 ? run.cellWait + 1 : 0;
            run.maxCellWait = Math.max(run.maxCellWait, run.cellWait);
            // Until a trace has ended, the run has only its traces to do.
            if (hasQueuedItem
                    && attemptCount > 1 + SimulatedEngine.TRACE_COUNT
                    && !run.engine.workload().isSmall()) {
                cellCounts.add(cellCount);
            }
        }
        if (queue.countQueuedRuns() > 0 || !cellCounts.isEmpty()) {
            loads.add(computeMean(simulation.agents.values().stream()
                    .map(agent -> agent.machine.measureLoad())
                    .toList()));
        }
        double squareSum =
                cellCounts.stream().mapToDouble(count -> count * count).sum();
        if (cellCounts.size() > 1 && squareSum > 0) {
            fairnessIndexes.add(cellCounts.size() * Math.pow(computeMean(cellCounts), 2) / squareSum);
        }
        if (Boolean.getBoolean("simulation.trace") && (int) getTime() % 30 == 0) {
            System.out.printf(
                    "%4.0f s: %d queued, load %.2f, cells %s%n",
                    getTime(), queue.countQueuedRuns(), loads.isEmpty() ? 0 : loads.getLast(), cellCounts);
        }
    }

    private Collection<TaskRecord> listTasks(Run run) {
        return simulation.registry.getTasks(run.engine.runId()).values();
    }

    private double getTime() {
        return (double) world.nowNs / SECOND_NS;
    }

    private static double findMax(List<Run> runs, ToDoubleFunction<Run> value) {
        return runs.stream().mapToDouble(value).max().orElseThrow();
    }

    private static double computeMean(List<? extends Number> values) {
        return values.stream().mapToDouble(Number::doubleValue).average().orElseThrow();
    }
}
