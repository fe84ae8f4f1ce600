package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.event.FaultEvent.SkipReason;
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
        List<Host> reserved = hosts.stream().filter(Host::tryReserve).toList();
        List<Sender> senders = hosts.stream().map(Host::getSender).toList();
        // A request can outlive the incarnation that sent it.
        boolean executorExited = fault.role() == Fault.Role.EXECUTOR && !senders.contains(executor);
        if (reserved.size() < hosts.size() || executorExited || !log.recordStart(fault.id(), senders)) {
            reserved.forEach(Host::releaseReservation);
            log.skipFault(fault.id(), SkipReason.TARGET_UNAVAILABLE);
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

    private Optional<ActiveFault> crashServices(Fault fault) {
        List<Service> services = deployment.getServices();
        List<Service> reserved = services.stream().filter(Service::tryReserve).toList();
        if (services.isEmpty() || reserved.size() < services.size() || !log.recordStart(fault.id(), List.of())) {
            reserved.forEach(Service::releaseReservation);
            log.skipFault(fault.id(), SkipReason.TARGET_UNAVAILABLE);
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
