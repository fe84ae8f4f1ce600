package dev.effectcert.experiment.run;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.proxy.MemberLinks;
import dev.effectcert.proxy.monitor.BackendWaitMonitor;
import dev.effectcert.proxy.monitor.MemberMonitor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The members of one deployment's services, as this agent's proxy sees them. */
public record Members(List<NodeId> ids, MemberLinks links, MemberMonitor monitor) {
    static Members observeLinks(Manifest manifest, MemberLinks links, Recorder recorder, Duration delayThreshold) {
        Executor delayedExecutor = CompletableFuture.delayedExecutor(
                delayThreshold.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread);
        MemberMonitor monitor = new MemberMonitor(
                recorder,
                manifest.hasServerAssignment()
                        ? new BackendWaitMonitor(recorder, delayThreshold, delayedExecutor)
                        : null);
        if (manifest.hasSeveralMembers()) {
            links.setObserverFactory(monitor::observeLink);
        }
        return new Members(NodeId.listMembers(manifest), links, monitor);
    }

    /**
     * Returns one of the members that have served no workflow. Consecutive values of {@code ordinal} take them in turn.
     *
     * @param needsSibling whether its service must have another member
     */
    public Optional<NodeId> chooseStandbyMember(int ordinal, boolean needsSibling) {
        Set<NodeId> servingMembers = monitor.listServingMembers();
        List<NodeId> standbyMembers = ids.stream()
                .filter(member -> !servingMembers.contains(member))
                .filter(member -> !needsSibling || ids.contains(new NodeId(member.service(), 1)))
                .toList();
        // Without a visible id, any member may be serving.
        return servingMembers.isEmpty() || standbyMembers.isEmpty()
                ? Optional.empty()
                : Optional.of(standbyMembers.get(ordinal % standbyMembers.size()));
    }

    /** Returns the member that serves {@code host}, or the first if the host has exchanged no data with any. */
    public NodeId chooseServingMember(int host) {
        return monitor.findServingMember(host).orElseGet(ids::getFirst);
    }
}
