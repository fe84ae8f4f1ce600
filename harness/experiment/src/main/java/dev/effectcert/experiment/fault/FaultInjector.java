package dev.effectcert.experiment.fault;

import dev.effectcert.evidence.event.FaultEvent.SkipReason;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.supervisor.engine.Supervisor;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Optional;

/** Applies faults whose anchors have occurred. A host or service is under one fault at a time. Thread-safe. */
public final class FaultInjector {
    private static final Partition SERVICE_REPLIES =
            new Partition(Partition.Target.SERVICES, Partition.Direction.TO_HOST);

    private final RunContext context;
    private final Deployment deployment;
    private final FaultLog log;

    public FaultInjector(RunContext context, Deployment deployment, FaultLog log) {
        this.context = context;
        this.deployment = deployment;
        this.log = log;
    }

    /**
     * Applies {@code fault} after a hit of {@code anchor}, which the caller then releases.
     *
     * @return empty if the fault was skipped
     */
    public Optional<ActiveFault> injectFault(Fault fault, Breakpoint anchor) {
        Sender executor = anchor.getSender();
        List<Host> hosts = (fault.role() == Fault.Role.EXECUTOR ? List.of(executor.host()) : fault.hosts())
                .stream().map(deployment::getHost).toList();
        List<? extends Supervisor> targets = fault.role() == Fault.Role.SERVICES ? deployment.getServices() : hosts;
        List<? extends Supervisor> reserved =
                targets.stream().filter(Supervisor::tryReserve).toList();
        List<Sender> senders = hosts.stream().map(Host::getSender).toList();
        // A request can outlive the incarnation that sent it.
        boolean executorExited = fault.role() == Fault.Role.EXECUTOR && !senders.contains(executor);
        if (reserved.size() < targets.size() || executorExited || !log.recordStart(fault.id(), senders)) {
            reserved.forEach(Supervisor::releaseReservation);
            log.skipFault(fault.id(), SkipReason.TARGET_UNAVAILABLE);
            return Optional.empty();
        }
        // A crash closes the connection, so it is checked before the fault.
        boolean wasSenderWaiting = anchor.isSenderWaiting();
        List<AppliedFault> appliedFaults = fault.role() == Fault.Role.SERVICES
                ? targets.reversed().stream()
                        .map(service -> AppliedFault.crashProcess(service.getIncarnation()))
                        .toList()
                : hosts.stream()
                        .map(host -> applyHostFault(fault, host, anchor))
                        .toList();
        return Optional.of(new ActiveFault(
                fault, targets, appliedFaults, wasSenderWaiting && anchor.isHoldingResponse(), log, context.tasks()));
    }

    /** In a scenario, a fault after the ack lands while the host waits for the reply to its next service request. */
    private AppliedFault applyHostFault(Fault fault, Host host, Breakpoint anchor) {
        if (fault.anchor() != Fault.Anchor.AFTER_ACK || !anchor.isHoldingResponse()) {
            return applyFault(fault, host, anchor);
        }
        AppliedFault replyHold =
                AppliedFault.partitionHost(host.getIndex(), host.getLinks(), SERVICE_REPLIES, context.gateway());
        anchor.releaseRequest();
        Waits.sleepFor(context.plan().getSettleTime());
        AppliedFault appliedFault = applyFault(fault, host, anchor);
        replyHold.undo().run();
        return appliedFault;
    }

    private AppliedFault applyFault(Fault fault, Host host, Breakpoint anchor) {
        return fault.kind() == Fault.Kind.WITHHELD_ACK
                ? AppliedFault.withholdAck(anchor)
                : AppliedFault.applyToHost(fault, host, context.plan(), context.gateway());
    }
}
