package dev.effectcert.experiment.fault;

import dev.effectcert.experiment.run.Host;
import dev.effectcert.gateway.DeploymentGateway;
import dev.effectcert.plan.Partition;
import dev.effectcert.proxy.HostLinks;
import dev.effectcert.supervisor.engine.Incarnation;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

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

    public static AppliedFault crashProcess(Incarnation incarnation) {
        return new AppliedFault(incarnation.killProcess(), () -> {});
    }

    /** The grace period begins with the undo, so that no process is killed for waiting at a gate. */
    public static AppliedFault stopProcess(Incarnation incarnation, Duration gracePeriod) {
        return new AppliedFault(incarnation.terminateProcess(), () -> {
            if (!incarnation.awaitExit(gracePeriod)) {
                incarnation.ensureExited();
            }
        });
    }

    public static AppliedFault pauseProcess(Incarnation incarnation) {
        return new AppliedFault(incarnation.pauseProcess(), incarnation::resumeProcess);
    }

    /** Lands when the link proxy or the gateway first holds traffic of {@code host}. */
    public static AppliedFault partitionHost(
            int host, HostLinks links, Partition partition, DeploymentGateway gateway) {
        CompletableFuture<Boolean> heldTraffic = new CompletableFuture<>();
        Runnable onHeld = () -> heldTraffic.complete(true);
        if (partition.target() == Partition.Target.WITNESS || partition.target() == Partition.Target.ALL) {
            gateway.partitionHost(host, partition.direction(), onHeld);
        }
        Waits.awaitResult(links.startPartition(partition, onHeld));
        return new AppliedFault(heldTraffic, () -> {
            Waits.awaitResult(CompletableFuture.allOf(links.heal(), gateway.healHost(host)));
            heldTraffic.complete(false);
        });
    }

    static AppliedFault discardReply(Host host, boolean onClaimLink, Duration duration) {
        HostLinks links = host.getLinks();
        return new AppliedFault(
                Waits.awaitResult(links.armLostReply(onClaimLink, duration)).discarded(),
                () -> Waits.awaitResult(links.heal()));
    }

    static AppliedFault resetConnections(HostLinks links) {
        return new AppliedFault(Waits.awaitResult(links.resetConnections()) > 0, () -> {});
    }

    /** Lands at the undo, if the sender was waiting at the start and nothing has released its ack since. */
    static AppliedFault withholdAck(Breakpoint anchor) {
        boolean wasSenderWaiting = anchor.isSenderWaiting();
        CompletableFuture<Boolean> withheld = new CompletableFuture<>();
        return new AppliedFault(withheld, () -> {
            boolean isAckHeld = anchor.isHoldingResponse();
            anchor.closeConnection();
            withheld.complete(wasSenderWaiting && isAckHeld);
        });
    }
}
