package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.agent.api.task.AgentCapacity;
import dev.effectcert.coordinator.task.Capacity;
import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.supervisor.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** The processors and memory of an agent with the default limits, from which the production {@link CellCapacity} derives its offer. */
final class SimulatedMachine implements Machine {
    static final int CORE_COUNT = 8;
    static final Capacity MAIN_CAPACITY = new Capacity(64, 2);
    private static final long MEMORY_MIB = 32 << 10;
    private static final long MIB_PER_CELL = 400;
    private static final long MIB_PER_HOST = 120;
    private static final long BUDGETED_MIB_PER_HOST = 256;
    private static final double CORES_PER_IDLE_HOST = 0.017;
    private static final int HOSTS_PER_CELL = 3;
    private static final double CORES_PER_STARTING_CELL = 1.5;
    // Pacing leaves a fifth of the services' machine idle. The others wait for it half of the time.
    private static final double SERVICE_LOAD_SHARE = 0.8;
    private static final double HOST_LOAD_SHARE = 0.5;
    private static final double CORES_PER_SMALL_MAIN_TASK = 2;

    private final List<SimulatedDeployment> deployments;
    private final CellCapacity capacity =
            new CellCapacity(AgentCapacity.chooseMaxCellCount(CORE_COUNT), this, () -> Long.MAX_VALUE);
    private final Map<SimulatedDeployment, CellCapacity.CellTask> cells = new HashMap<>();
    private final Map<SimulatedDeployment, CellCapacity.MainTask> mainTasks = new HashMap<>();

    SimulatedMachine(List<SimulatedDeployment> deployments) {
        this.deployments = deployments;
    }

    AgentCapacity measureCapacity() {
        for (SimulatedDeployment deployment : deployments) {
            if (!deployment.hasMainWork()) {
                cells.computeIfAbsent(deployment, _ -> capacity.addCellTask()).setState(deployment.getCellState());
            } else if (deployment.isWorking()) {
                mainTasks
                        .computeIfAbsent(deployment, _ -> capacity.addMainTask())
                        .setLoad(deployment.countHosts(), deployment.hasServices(), deployment::isLoading);
            }
        }
        for (SimulatedDeployment cell : List.copyOf(cells.keySet())) {
            if (cell.isStopped) {
                cells.remove(cell).close();
            }
        }
        for (SimulatedDeployment mainTask : List.copyOf(mainTasks.keySet())) {
            if (mainTask.isStopped || !mainTask.isWorking()) {
                mainTasks.remove(mainTask).close();
            }
        }
        CellCapacity.Offer offer = capacity.measureOffer();
        return new AgentCapacity(
                offer.slotCount(),
                offer.cellCount(),
                MAIN_CAPACITY.hosts(),
                MAIN_CAPACITY.runs(),
                offer.slotCountBesideLoad(),
                (int) Math.max(0, (measureAvailableBytes() >> 20) / BUDGETED_MIB_PER_HOST));
    }

    double measureLoad() {
        return Math.min(1, measureDemand());
    }

    @Override
    public int getCoreCount() {
        return CORE_COUNT;
    }

    @Override
    public DoubleSupplier createLoadMeter() {
        return this::measureLoad;
    }

    @Override
    public DoubleSupplier createSlowdownMeter() {
        return () -> Math.max(1, measureDemand());
    }

    @Override
    public long measureAvailableBytes() {
        long usedMib = deployments.stream()
                .mapToLong(task -> task.hasMainWork() ? MIB_PER_HOST * task.countHosts() : MIB_PER_CELL)
                .sum();
        return (MEMORY_MIB - usedMib) << 20;
    }

    @Override
    public double measureDescriptorUsage() {
        return 0;
    }

    private double measureDemand() {
        double coreCount = 0;
        for (SimulatedDeployment task : deployments) {
            coreCount += task.hasMainWork() ? countMainCores(task) : countCellCores(task);
        }
        return coreCount / CORE_COUNT;
    }

    private static double countCellCores(SimulatedDeployment cell) {
        return switch (cell.getCellState()) {
            case STARTING -> CORES_PER_STARTING_CELL;
            case WORKING -> cell.workload.cellCoreCount();
            case IDLE -> HOSTS_PER_CELL * CORES_PER_IDLE_HOST;
        };
    }

    private static double countMainCores(SimulatedDeployment task) {
        if (!task.isInPhase()) {
            return task.countHosts() * CORES_PER_IDLE_HOST;
        }
        if (!task.hasExclusiveLoad()) {
            return CORES_PER_SMALL_MAIN_TASK;
        }
        return CORE_COUNT * (task.hasServices() ? SERVICE_LOAD_SHARE : HOST_LOAD_SHARE);
    }
}
