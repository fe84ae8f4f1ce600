package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.WorkItem;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Places main work in the order of submission, during one pass of the scheduler. A full-size load stays off the machines that are wholly in the
 * {@link SmallRunReserve}, and only smaller work overtakes it, into that reserve. Work that needs more than the lab has now delays no other.
 */
final class MainPlacer {
    private enum Wait {
        NONE,
        FOR_UNRESERVED_MACHINES,
        FOR_ANY_MACHINES
    }

    private final List<MachineLoad> loads;
    private final int pendingAgentCount;
    private final int runCount;
    private final Map<String, Capacity> reserves;
    private Wait earlierWait = Wait.NONE;

    MainPlacer(List<MachineLoad> loads, int pendingAgentCount, int runCount) {
        this.loads = loads;
        this.pendingAgentCount = pendingAgentCount;
        this.runCount = runCount;
        reserves = SmallRunReserve.computeReserves(
                loads.stream().collect(Collectors.toMap(MainPlacer::getAddress, MachineLoad::getMainCapacity)));
    }

    /** Is empty if {@code item} must wait. */
    Optional<MainLayout> placeWork(ScheduledRun run, WorkItem item) {
        boolean isFullSize = run.loadPolicy() == ScheduledRun.LoadPolicy.EXCLUSIVE;
        if (earlierWait == Wait.FOR_ANY_MACHINES || (earlierWait != Wait.NONE && isFullSize)) {
            return Optional.empty();
        }
        List<MachineLoad> machines = filterMachines(loads, load -> load.acceptsRun(run));
        int minCount = Math.max(1, Math.min(item.machineCount(), machines.size() + pendingAgentCount));
        if (earlierWait != Wait.NONE) {
            return packSmallWork(
                    run, minCount, filterMachines(machines, load -> reserves.containsKey(getAddress(load))));
        }
        List<MachineLoad> unreserved =
                filterMachines(machines, load -> !load.getMainCapacity().equals(reserves.get(getAddress(load))));
        boolean leavesReserve = isFullSize && fitsWhenIdle(run, minCount, unreserved);
        List<MachineLoad> allowed = leavesReserve ? unreserved : machines;
        Optional<MainLayout> layout = isFullSize
                ? MainLayout.packHosts(run, minCount, allowed).map(packed -> packed.spreadHosts(run, allowed, runCount))
                : packSmallWork(run, minCount, allowed);
        if (layout.isEmpty() && fitsWhenIdle(run, minCount, allowed)) {
            earlierWait = leavesReserve ? Wait.FOR_UNRESERVED_MACHINES : Wait.FOR_ANY_MACHINES;
        }
        return layout;
    }

    /** It and a full-size load would slow each other down, so they share a machine only if no other has room. */
    private static Optional<MainLayout> packSmallWork(ScheduledRun run, int minCount, List<MachineLoad> machines) {
        return MainLayout.packHosts(
                        run,
                        minCount,
                        filterMachines(machines, load -> !load.hasExclusiveWork && load.countFailures(run) == 0))
                .or(() -> MainLayout.packHosts(run, minCount, machines));
    }

    private static boolean fitsWhenIdle(ScheduledRun run, int minCount, List<MachineLoad> machines) {
        return HostPlacement.selectMachines(
                        run.groupSizes(),
                        minCount,
                        machines,
                        load -> load.getMainCapacity().hosts())
                .isPresent();
    }

    private static List<MachineLoad> filterMachines(List<MachineLoad> machines, Predicate<MachineLoad> condition) {
        return machines.stream().filter(condition).toList();
    }

    private static String getAddress(MachineLoad load) {
        return load.machine.member().agent();
    }
}
