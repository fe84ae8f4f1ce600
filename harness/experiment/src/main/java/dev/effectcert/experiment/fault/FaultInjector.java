package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.Fault;
import dev.effectcert.supervisor.engine.Service;
import java.util.List;
import java.util.Optional;

/** Applies the faults of the load whose anchors have occurred. A host is under one fault at a time. Thread-safe. */
public record FaultInjector(RunContext context, Deployment deployment, FaultLog log) {
    /**
     * Applies a {@code fault} of hosts after {@code executor} has hit {@code anchor}, which the caller then releases.
     *
     * @return empty if the fault was skipped
     */
    public Optional<ActiveFault> injectFault(Fault fault, Breakpoint anchor, Sender executor) {
        List<Host> hosts = (fault.role() == Fault.Role.EXECUTOR ? List.of(executor.host()) : fault.hosts())
                .stream().map(deployment::getHost).toList();
        if (!log.startFault(fault.id(), hosts, () -> createStart(fault, hosts, executor))) {
            return Optional.empty();
        }
        // A crash closes the connection, so it is checked before the fault.
        boolean wasSenderWaiting = anchor.isSenderWaiting();
        List<AppliedFault> appliedFaults = hosts.stream()
                .map(host -> AppliedFault.applyToHost(fault, host, context.plan(), context.gateway()))
                .toList();
        return Optional.of(new ActiveFault(fault, hosts, appliedFaults, wasSenderWaiting, log, context.tasks()));
    }

    /** Applies a {@code fault} of the services or of a member. Returns empty if it was skipped, or has been applied before. */
    public Optional<ActiveFault> injectServiceFault(Fault fault) {
        return fault.role().targetsMembers()
                ? new MemberFaultInjector(deployment, log, context.tasks())
                        .injectLoadFault(
                                fault,
                                context.plan().getWorkflowOfStep(fault.step()).host())
                : crashServices(fault);
    }

    private static Optional<FaultStarted> createStart(Fault fault, List<Host> hosts, Sender executor) {
        List<Sender> senders = hosts.stream().map(Host::getSender).toList();
        // A request can outlive the incarnation that sent it.
        boolean hasExecutorExited = fault.role() == Fault.Role.EXECUTOR && !senders.contains(executor);
        return hasExecutorExited ? Optional.empty() : Optional.of(new FaultStarted(fault.id(), senders));
    }

    private Optional<ActiveFault> crashServices(Fault fault) {
        List<Service> services = deployment.getServices();
        Optional<FaultStarted> start =
                services.isEmpty() ? Optional.empty() : Optional.of(new FaultStarted(fault.id(), List.of()));
        if (!log.startFault(fault.id(), services, () -> start)) {
            return Optional.empty();
        }
        return Optional.of(new ActiveFault(
                fault,
                services,
                AppliedFault.crashServices(services),
                /* wasAnchorHeld= */ false,
                log,
                context.tasks()));
    }
}
