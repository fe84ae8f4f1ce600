package dev.effectcert.experiment.fault;

import dev.effectcert.experiment.run.Deployment;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.Flow;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.proxy.MemberLinks;
import dev.effectcert.supervisor.engine.Incarnation;
import dev.effectcert.supervisor.engine.Service;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A fault as applied to one host or service.
 *
 * @param confirmation completes with whether the fault landed, at the latest during {@code undo}
 * @param undo reverts everything but the exit of a process
 */
public record AppliedFault(CompletableFuture<Boolean> confirmation, Runnable undo) {
    private AppliedFault(boolean confirmed, Runnable undo) {
        this(CompletableFuture.completedFuture(confirmed), undo);
    }

    /** Applies a fault of any kind but {@code RESET} and {@code WITHHELD_ACK}. */
    public static AppliedFault applyToHost(Fault fault, Host host, Plan plan, DeploymentGateway gateway) {
        return switch (fault.kind()) {
            case CRASH -> crashProcess(host.getIncarnation());
            case STOP ->
                stopProcess(host.getIncarnation(), plan.getManifest().timings().recoveryDeadline());
            case PAUSE -> pauseProcess(host.getIncarnation());
            case PARTITION ->
                partitionHost(host.getIndex(), host.getLinks(), Objects.requireNonNull(fault.partition()), gateway);
            case LOST_REPLY -> discardReply(host, fault.anchor() == Fault.Anchor.CLAIM_ENTRY, plan.getSettleTime());
            case RESET, WITHHELD_ACK ->
                throw new IllegalArgumentException("a fault of kind " + fault.kind() + " has an action of its own");
        };
    }

    /** A service may depend on those before it, so it is killed first. */
    public static List<AppliedFault> crashServices(List<Service> services) {
        return services.reversed().stream()
                .map(service -> crashProcess(service.getIncarnation()))
                .toList();
    }

    /** Applies a crash, a pause or a partition to {@code member} or, if it is null, a partition to all members. */
    public static AppliedFault applyToMembers(
            Fault fault, @Nullable NodeId member, @Nullable Backend backend, Deployment deployment) {
        MemberLinks links = deployment.getMembers().links();
        if (member == null || fault.kind() == Fault.Kind.PARTITION) {
            CompletableFuture<Boolean> heldTraffic = new CompletableFuture<>();
            MemberLinks.Hold hold = links.startHold(
                    member,
                    link -> backend == null || backend.isInternalLink(link.source(), link.target()),
                    () -> heldTraffic.complete(true));
            return new AppliedFault(heldTraffic, () -> {
                Waits.awaitResult(hold.releaseHold());
                heldTraffic.complete(false);
            });
        }
        Incarnation incarnation = deployment.getMember(member).getIncarnation();
        if (fault.kind() == Fault.Kind.PAUSE) {
            return pauseProcess(incarnation);
        }
        AppliedFault crash = crashProcess(incarnation);
        // What a hold has kept back from the other members is lost with the member's machine.
        Waits.awaitResult(links.resetConnections(member));
        return crash;
    }

    /** A process that outlives its crash is a failure of the harness. A wait for its readiness would attribute that to the engine. */
    private static AppliedFault crashProcess(Incarnation incarnation) {
        return new AppliedFault(incarnation.killProcess(), incarnation::ensureExited);
    }

    /** The grace period begins with the undo, so that no process is killed for waiting at a gate. */
    private static AppliedFault stopProcess(Incarnation incarnation, Duration gracePeriod) {
        return new AppliedFault(incarnation.terminateProcess(), () -> {
            if (!incarnation.awaitExit(gracePeriod)) {
                incarnation.ensureExited();
            }
        });
    }

    private static AppliedFault pauseProcess(Incarnation incarnation) {
        return new AppliedFault(incarnation.pauseProcess(), incarnation::resumeProcess);
    }

    /** Lands when the link proxy or the gateway first holds traffic of {@code host}. */
    private static AppliedFault partitionHost(
            int host, HostLinks links, Partition partition, DeploymentGateway gateway) {
        CompletableFuture<Boolean> heldTraffic = new CompletableFuture<>();
        Runnable onHeld = () -> heldTraffic.complete(true);
        if (partition.target() == Partition.Target.WITNESS || partition.target() == Partition.Target.ALL) {
            gateway.partitionHost(host, partition.direction(), onHeld);
        }
        Waits.awaitResult(links.startPartition(selectFlows(partition), onHeld));
        return new AppliedFault(heldTraffic, () -> {
            Waits.awaitResult(CompletableFuture.allOf(links.heal(), gateway.healHost(host)));
            heldTraffic.complete(false);
        });
    }

    static Set<Flow> selectFlows(Partition partition) {
        Set<Flow> flows = switch (partition.target()) {
            case SERVICES -> EnumSet.of(Flow.TO_SERVICES, Flow.FROM_SERVICES);
            case PEERS -> EnumSet.of(Flow.TO_PEERS, Flow.FROM_PEERS);
            case WITNESS -> EnumSet.noneOf(Flow.class);
            case ALL -> EnumSet.allOf(Flow.class);
        };
        flows.retainAll(
                switch (partition.direction()) {
                    case FROM_HOST -> EnumSet.of(Flow.TO_SERVICES, Flow.TO_PEERS);
                    case TO_HOST -> EnumSet.of(Flow.FROM_SERVICES, Flow.FROM_PEERS);
                    case BOTH -> EnumSet.allOf(Flow.class);
                });
        return flows;
    }

    private static AppliedFault discardReply(Host host, boolean onClaimLink, Duration duration) {
        HostLinks links = host.getLinks();
        return new AppliedFault(
                Waits.awaitResult(links.armLostReply(onClaimLink, duration)).discarded(),
                () -> Waits.awaitResult(links.heal()));
    }
}
