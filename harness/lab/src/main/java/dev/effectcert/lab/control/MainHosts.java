package dev.effectcert.lab.control;

import dev.effectcert.agent.api.task.TaskMember;
import dev.effectcert.coordinator.TaskStore;
import dev.effectcert.coordinator.task.HostPlacement;
import dev.effectcert.coordinator.task.TaskRecord;
import dev.effectcert.lab.queue.Allocation;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Where the hosts of the runs' main work are. Thread-safe. */
record MainHosts(TaskStore tasks) {
    /** Returns the hosts that the run has now or, before its first task, those that it was admitted with. An agent with only its services has 0. */
    Map<Address, Integer> countHosts(RunRecord run) {
        List<TaskRecord> mainTasks = tasks.listTasks(run.getId()).stream()
                .filter(TaskRecord::hasMainWork)
                .toList();
        if (mainTasks.isEmpty()) {
            return countAllocatedHosts(run);
        }
        List<TaskMember> members =
                mainTasks.getLast().holdsLease() ? mainTasks.getLast().members() : List.of();
        return IntStream.range(0, members.size())
                .boxed()
                .collect(Collectors.toMap(
                        index -> Address.parse(members.get(index).agent()),
                        index -> HostPlacement.countHosts(
                                run.spec().groupSizes(),
                                index,
                                members.size(),
                                mainTasks.getLast().hasServiceAgent())));
    }

    static Map<Address, Integer> countAllocatedHosts(RunRecord run) {
        return run.listShares().stream().collect(Collectors.toMap(Allocation.Share::address, Allocation.Share::hosts));
    }
}
