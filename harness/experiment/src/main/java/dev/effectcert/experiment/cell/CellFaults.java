package dev.effectcert.experiment.cell;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.experiment.cell.api.CellFault;
import dev.effectcert.experiment.cell.api.HostFault;
import dev.effectcert.experiment.fault.ActiveFault;
import dev.effectcert.experiment.fault.AppliedFault;
import dev.effectcert.experiment.fault.FaultLog;
import dev.effectcert.experiment.fault.MemberFaultInjector;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.TaskScope;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Declares, applies and heals the faults on a cell's processes. Thread-safe. */
final class CellFaults {
    private static final Duration RESERVATION_INTERVAL = Duration.ofMillis(25);

    private final Recorder recorder;
    private final Deployment deployment;
    private final TaskScope tasks;
    private final int agent;
    private final List<CellFault> faults = new CopyOnWriteArrayList<>();
    private @Nullable FailoverDetector failoverDetector;

    CellFaults(Recorder recorder, Deployment deployment, TaskScope tasks, int agent) {
        this.recorder = recorder;
        this.deployment = deployment;
        this.tasks = tasks;
        this.agent = agent;
    }

    CellFault applyHostFault(HostFault request, BiFunction<Fault, Host, AppliedFault> applier) {
        Host host = deployment.getHost(request.host());
        Fault.Role role = request.anchor() == Fault.Anchor.WORKFLOW_STARTED ? Fault.Role.HOST_SET : Fault.Role.EXECUTOR;
        return injectFault(
                id -> new Fault(
                        id,
                        request.kind(),
                        request.anchor(),
                        role,
                        agent,
                        request.step(),
                        List.of(request.host()),
                        request.partition(),
                        0),
                fault -> applyFault(fault, List.of(host), () -> List.of(applier.apply(fault, host))));
    }

    CellFault crashServices(int step) {
        if (deployment.getMembers().ids().size() > 1) {
            noteRoles();
        }
        return injectFault(
                id -> new Fault(
                        id,
                        Fault.Kind.CRASH,
                        Fault.Anchor.WORKFLOW_STARTED,
                        Fault.Role.SERVICES,
                        agent,
                        step,
                        List.of(),
                        null,
                        0),
                fault -> applyFault(
                        fault, deployment.getServices(), () -> AppliedFault.crashServices(deployment.getServices())));
    }

    /** {@code member} is null for a partition of the links between all members. */
    CellFault applyMemberFault(Fault.Kind kind, @Nullable NodeId member, @Nullable Backend backend, int step) {
        noteRoles();
        return injectFault(
                id -> Fault.createForMembers(
                        id, kind, member == null ? Fault.Role.MEMBER_LINKS : Fault.Role.MEMBER, agent, step, 0),
                fault -> new MemberFaultInjector(deployment, new FaultLog(recorder, List.of(fault)), tasks)
                        .injectFault(fault, member, backend));
    }

    /** Returns the state before the first fault that hit a member since the last call, if there was one. */
    synchronized Optional<FailoverDetector> pollFailoverDetector() {
        Optional<FailoverDetector> detector = Optional.ofNullable(failoverDetector);
        failoverDetector = null;
        return detector;
    }

    /** Blocks until every fault is healed. */
    void healAllFaults() {
        faults.stream().map(CellFault::healFault).toList().forEach(Waits::awaitResult);
    }

    /** Blocks until new processes are ready. This is no fault of an experiment, and none may be active. */
    void restartHosts(List<Host> hosts) {
        for (Host host : hosts) {
            // A host that has exited by itself is unavailable until it is ready again.
            while (!host.tryReserve()) {
                Waits.sleepFor(RESERVATION_INTERVAL);
            }
        }
        // All exit before any starts, so that no new process connects to an old peer.
        tasks.runInParallel(hosts, host -> host.getIncarnation().ensureExited());
        tasks.runInParallel(hosts, Host::restoreReadiness);
        hosts.forEach(Host::releaseReservation);
    }

    private synchronized void noteRoles() {
        if (failoverDetector == null) {
            failoverDetector = new FailoverDetector(deployment.getMembers());
        }
    }

    private synchronized CellFault injectFault(
            IntFunction<Fault> factory, Function<Fault, Optional<ActiveFault>> applier) {
        Fault fault = factory.apply(faults.size());
        recorder.recordEvent(new FaultDeclared(fault));
        faults.add(new InjectedFault(fault, tasks.forkCall(() -> applier.apply(fault))));
        return faults.getLast();
    }

    private Optional<ActiveFault> applyFault(
            Fault fault, List<? extends Supervisor> targets, Supplier<List<AppliedFault>> applier) {
        List<Host> hosts = fault.hosts().stream().map(deployment::getHost).toList();
        FaultLog log = new FaultLog(recorder, List.of(fault));
        Supplier<Optional<FaultStarted>> start = () -> targets.isEmpty()
                ? Optional.empty()
                : Optional.of(new FaultStarted(
                        fault.id(), hosts.stream().map(Host::getSender).toList()));
        if (!log.startFault(fault.id(), targets, start)) {
            return Optional.empty();
        }
        boolean wasAnchorHeld = fault.role() == Fault.Role.EXECUTOR;
        return Optional.of(new ActiveFault(fault, targets, applier.get(), wasAnchorHeld, log, tasks));
    }

    private final class InjectedFault implements CellFault {
        private final Fault fault;
        private final CompletableFuture<Optional<ActiveFault>> application;
        private @Nullable CompletableFuture<?> healing;

        InjectedFault(Fault fault, CompletableFuture<Optional<ActiveFault>> application) {
            this.fault = fault;
            this.application = application;
        }

        @Override
        public Fault getFault() {
            return fault;
        }

        @Override
        public CompletableFuture<Boolean> getApplication() {
            return application.thenApply(Optional::isPresent);
        }

        @Override
        public boolean isReverted() {
            return application.isDone()
                    && application.join().map(ActiveFault::isReverted).orElse(true);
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
