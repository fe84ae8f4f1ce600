package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.AppliedFault;
import dev.effectcert.experiment.fault.FaultLog;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Declares, applies and heals the faults on a cell's processes. Thread-safe. */
final class CellFaults {
    private final Recorder recorder;
    private final Deployment deployment;
    private final TaskScope tasks;
    private final int agent;
    private final List<CellFault> faults = new CopyOnWriteArrayList<>();

    CellFaults(Recorder recorder, Deployment deployment, TaskScope tasks, int agent) {
        this.recorder = recorder;
        this.deployment = deployment;
        this.tasks = tasks;
        this.agent = agent;
    }

    CellFault applyHostFault(
            Fault.Kind kind,
            int hostIndex,
            @Nullable Partition partition,
            int step,
            Function<Host, AppliedFault> appliedFault) {
        Host host = deployment.getHost(hostIndex);
        return injectFault(kind, List.of(host), partition, step, () -> List.of(appliedFault.apply(host)));
    }

    CellFault crashServices(int step) {
        return injectFault(
                Fault.Kind.CRASH,
                List.of(),
                null,
                step,
                () -> deployment.getServices().reversed().stream()
                        .map(service -> AppliedFault.crashProcess(service.getIncarnation()))
                        .toList());
    }

    /** Blocks until every fault is healed. */
    void healAllFaults() {
        faults.stream().map(CellFault::healFault).toList().forEach(Waits::awaitResult);
    }

    /** A fault on no {@code hosts} is one on the services. */
    private synchronized CellFault injectFault(
            Fault.Kind kind,
            List<Host> hosts,
            @Nullable Partition partition,
            int step,
            Supplier<List<AppliedFault>> appliedFaults) {
        Fault fault = new Fault(
                faults.size(),
                kind,
                Fault.Anchor.WORKFLOW_STARTED,
                hosts.isEmpty() ? Fault.Role.SERVICES : Fault.Role.HOST_SET,
                agent,
                step,
                hosts.stream().map(Host::getIndex).toList(),
                partition,
                0);
        recorder.recordEvent(new FaultDeclared(fault));
        faults.add(new InjectedFault(fault.id(), tasks.forkCall(() -> applyFault(fault, hosts, appliedFaults))));
        return faults.getLast();
    }

    private Optional<ActiveFault> applyFault(
            Fault fault, List<Host> hosts, Supplier<List<AppliedFault>> appliedFaults) {
        FaultLog log = new FaultLog(recorder, List.of(fault));
        List<? extends Supervisor> targets = hosts.isEmpty() ? deployment.getServices() : hosts;
        List<? extends Supervisor> reserved =
                targets.stream().filter(Supervisor::tryReserve).toList();
        if (targets.isEmpty() || reserved.size() < targets.size()) {
            reserved.forEach(Supervisor::releaseReservation);
            log.skipFault(fault.id(), SkipReason.TARGET_UNAVAILABLE);
            return Optional.empty();
        }
        log.recordStart(fault.id(), hosts.stream().map(Host::getSender).toList());
        return Optional.of(
                new ActiveFault(fault, targets, appliedFaults.get(), /* wasAnchorHeld= */ false, log, tasks));
    }

    private final class InjectedFault implements CellFault {
        private final int id;
        private final CompletableFuture<Optional<ActiveFault>> application;
        private @Nullable CompletableFuture<?> healing;

        InjectedFault(int id, CompletableFuture<Optional<ActiveFault>> application) {
            this.id = id;
            this.application = application;
        }

        @Override
        public int getId() {
            return id;
        }

        @Override
        public CompletableFuture<Boolean> getApplication() {
            return application.thenApply(Optional::isPresent);
        }

        @Override
        public synchronized CompletableFuture<?> healFault() {
            if (healing == null) {
                healing = tasks.forkTask(() -> Waits.awaitResult(application).ifPresent(ActiveFault::healFault));
            }
            return healing;
        }
    }
}
