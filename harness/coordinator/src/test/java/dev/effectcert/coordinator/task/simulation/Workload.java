package dev.effectcert.coordinator.task.simulation;

import dev.effectcert.coordinator.task.ScheduledRun.LoadPolicy;
import java.util.Collections;
import java.util.List;

/**
 * The size of a simulated run. The figures of the profiles follow journal/lab-speed.md and the constants of {@code RunModel}.
 *
 * @param itemSeconds the duration of a cell's item
 * @param phaseSeconds that of each phase of the main work but the load
 * @param cellCoreCount the cores that a cell uses while it works on an item
 */
record Workload(
        List<Integer> groupSizes,
        LoadPolicy loadPolicy,
        boolean isSmall,
        Range itemSeconds,
        Range phaseSeconds,
        Range loadSeconds,
        int quietSeconds,
        double cellCoreCount) {
    record Range(double min, double max) {}

    private static final int GROUP_SIZE = 8;

    /** It ends quickly, so that many seeds of faults can be tried. */
    static Workload createMinimal(int machineCount) {
        Range seconds = new Range(0.5, 4);
        return new Workload(
                Collections.nCopies(machineCount, 1),
                LoadPolicy.EXCLUSIVE,
                false,
                seconds,
                new Range(0.5, 1),
                seconds,
                6,
                0);
    }

    static Workload createQuick() {
        return new Workload(
                List.of(GROUP_SIZE),
                LoadPolicy.AFTER_CELLS,
                true,
                new Range(3, 10),
                new Range(1, 2),
                new Range(5, 15),
                10,
                0.4);
    }

    /** {@code slowdown} is 1 for the reference engine, and higher for an engine with longer leases and a slower store. */
    static Workload createThorough(double slowdown) {
        return new Workload(
                List.of(GROUP_SIZE),
                LoadPolicy.PAUSES_OWN_CELLS,
                false,
                new Range(5 * slowdown, 15 * slowdown),
                new Range(1, 2),
                new Range(5, 15),
                (int) (10 * slowdown),
                0.8 / slowdown);
    }

    static Workload createCertification(int hostCount, double slowdown) {
        Workload thorough = createThorough(slowdown);
        return new Workload(
                Collections.nCopies(hostCount / GROUP_SIZE, GROUP_SIZE),
                LoadPolicy.EXCLUSIVE,
                false,
                thorough.itemSeconds,
                new Range(10, 15),
                new Range(140 * slowdown, 150 * slowdown),
                300,
                thorough.cellCoreCount);
    }

    long getQuietWindowNs() {
        return quietSeconds * World.SECOND_NS;
    }
}
