package dev.effectcert.experiment.workload;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Lets the load's faults of services run one at a time, since a store need not survive those of two members. Thread-safe. */
final class ServiceFaultQueue {
    private final Semaphore permit = new Semaphore(1, /* fair= */ true);

    /** The workflows that start halfway between the anchors of two faults. */
    private final Set<PlannedWorkflow> barriers;

    ServiceFaultQueue(List<Fault> faults, List<PlannedWorkflow> startOrder) {
        Set<Integer> anchorSteps = faults.stream()
                .filter(fault -> fault.role().targetsMembers())
                .map(Fault::step)
                .collect(Collectors.toSet());
        int[] anchors = IntStream.range(0, startOrder.size())
                .filter(index -> anchorSteps.contains(startOrder.get(index).firstStep()))
                .toArray();
        barriers = IntStream.range(1, anchors.length)
                .mapToObj(index -> startOrder.get((anchors[index - 1] + anchors[index] + 1) / 2))
                .collect(Collectors.toSet());
    }

    void runFault(Runnable fault) {
        Waits.acquirePermit(permit);
        fault.run();
        permit.release();
    }

    /** Blocks while a fault is active, if {@code workflow} is a barrier. A short load would otherwise end before the next fault. */
    void awaitTurn(PlannedWorkflow workflow) {
        if (barriers.contains(workflow)) {
            runFault(() -> {});
        }
    }
}
