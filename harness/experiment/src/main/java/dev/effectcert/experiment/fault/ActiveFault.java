package dev.effectcert.experiment.fault;

import dev.effectcert.plan.Fault;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A fault that has been applied. It holds the reservations of its targets until its one owning task heals it. */
public final class ActiveFault {
    private final Fault fault;
    private final List<? extends Supervisor> targets;
    private final List<AppliedFault> appliedFaults;
    private final FaultLog log;
    private final TaskScope tasks;
    private final CompletableFuture<?> confirmation;

    public ActiveFault(
            Fault fault,
            List<? extends Supervisor> targets,
            List<AppliedFault> appliedFaults,
            boolean wasAnchorHeld,
            FaultLog log,
            TaskScope tasks) {
        this.fault = fault;
        this.targets = targets;
        this.appliedFaults = appliedFaults;
        this.log = log;
        this.tasks = tasks;
        // Some hosts of a partition may be idle, and the traffic of the others is held all the same.
        int requiredCount = fault.kind() == Fault.Kind.PARTITION ? 1 : appliedFaults.size();
        AtomicInteger landedCount = new AtomicInteger();
        confirmation = CompletableFuture.allOf(appliedFaults.stream()
                .map(appliedFault -> appliedFault.confirmation().thenAccept(landed -> {
                    if (landed && landedCount.incrementAndGet() == requiredCount) {
                        log.recordLanding(fault.id(), wasAnchorHeld);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    public boolean isReverted() {
        return !log.isActive(fault.id());
    }

    /** Reverts the fault, and waits until its targets are running and healthy. */
    public void healFault() {

        tasks.runInParallel(appliedFaults, appliedFault -> appliedFault.undo().run());
        Waits.awaitResult(confirmation);
        if (!fault.kind().endsProcess()) {
            // A slow health check must not lengthen the recorded fault, which can excuse a repeat.
            log.recordEnd(fault.id());
        }

        Supervisor.restoreInStartOrder(targets, tasks);
        log.recordEnd(fault.id());
        targets.forEach(Supervisor::releaseReservation);
    }
}
