package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskMember;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The machines of one main task.
 *
 * @param hasServiceAgent whether the first machine gets only the services
 */
record MainLayout(List<MachineLoad> machines, boolean hasServiceAgent) {
    /**
     * Returns the fewest machines that have room for the hosts, at least {@code minCount}. The loss of one member fails the others too, so
     * only their counts of failures show which agent to avoid.
     */
    static Optional<MainLayout> packHosts(ScheduledRun run, int minCount, List<MachineLoad> machines) {
        List<MachineLoad> candidates = listCandidates(machines);
        return candidates.stream()
                .map(load -> load.countFailures(run))
                .distinct()
                .sorted()
                .map(maxFailureCount -> HostPlacement.selectMachines(
                        run.groupSizes(),
                        minCount,
                        candidates.stream()
                                .filter(load -> load.countFailures(run) <= maxFailureCount)
                                .toList(),
                        MachineLoad::countFreeHosts))
                .flatMap(Optional::stream)
                .findFirst()
                .map(selected -> new MainLayout(selected, /* hasServiceAgent= */ false));
    }

    /**
     * Widens the layout of a full-size run within its share of the machines without main work, which {@code runCount} runs divide. Up
     * to half of that share gets hosts, and one more machine the services, if that leaves one for cells. Further machines with hosts would
     * idle while the services bound the load, and could start no cell.
     */
    MainLayout spreadHosts(ScheduledRun run, List<MachineLoad> allMachines, int runCount) {
        if (run.loadPolicy() != ScheduledRun.LoadPolicy.EXCLUSIVE) {
            return this;
        }
        List<MachineLoad> free = listCandidates(allMachines).stream()
                .filter(load -> load.mainTaskCount == 0 && load.countFreeHosts() > 0 && load.countFailures(run) == 0)
                .sorted(Comparator.comparingInt(MachineLoad::countFreeHosts).reversed())
                .toList();
        int shareCount = free.size() / runCount;
        int groupCount = run.groupSizes().size();
        int groupsPerMachine = Math.ceilDiv(groupCount, Math.max(1, shareCount / 2));
        int hostMachineCount = Math.max(machines.size(), Math.ceilDiv(groupCount, groupsPerMachine));
        int serviceMachineCount = run.hasServices() && hostMachineCount + 1 < shareCount ? 1 : 0;
        if (hostMachineCount + serviceMachineCount == machines.size()) {
            return this;
        }
        return HostPlacement.selectMachines(
                        run.groupSizes(),
                        hostMachineCount,
                        free.subList(serviceMachineCount, hostMachineCount + serviceMachineCount),
                        MachineLoad::countFreeHosts)
                .map(_ -> new MainLayout(
                        free.subList(0, hostMachineCount + serviceMachineCount), serviceMachineCount > 0))
                .orElse(this);
    }

    List<TaskMember> listMembers() {
        return machines.stream().map(load -> load.machine.member()).toList();
    }

    private static List<MachineLoad> listCandidates(List<MachineLoad> machines) {
        return machines.stream()
                .filter(load -> load.machine.isResponding() && load.hasRoomForMainTask())
                .toList();
    }
}
